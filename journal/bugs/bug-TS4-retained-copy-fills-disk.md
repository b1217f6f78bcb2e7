# TS4: the copy of retained packs fills a disk

**Found by** the second tester of repair.

**How it showed.** One server lost `lengths`, and the pair healed. `repair` then stored that server's data a third time, until its disk was
full and pushes exited 5. This was caused by the fix of TR1.

**Cause.** `repair` copied retained bytes until a write failed, and kept the partial copy.

**Fix.** If the disk fills, the run deletes the files that it has written, copies no more, and warns.

**Test.** `TestCopyOfRetainedPacksDoesNotLeaveTheDiskFull` fails without the fix, and the script passes with it. It replaces an expected
failure that required no copy at all, and had no full disk.

**Cost.** A run still copies up to 1 GiB where the disk has room, also if those pushes are committed elsewhere. Skipping that while the
other server is in service would bring back TR1: after a restore of both servers, both can be in service while the retained bytes are the
last copy.

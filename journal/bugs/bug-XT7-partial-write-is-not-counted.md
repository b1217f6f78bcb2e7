# XT7: with 200 KiB free, the watcher keeps the disk full

**Found by** the second tester of the fixes of clients.

**How it showed.** As in [XN7](bug-XN7-restarted-watcher-keeps-the-disk-full.md).

**Cause.** `os.File.WriteAt` does not count the bytes of the write that fails.

**Fix.** The pack's size decides.

**Test.** `TestPartialWriteThatFillsTheDiskCounts` fails without the fix.

**Cost.** None.

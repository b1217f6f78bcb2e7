# C4: a long entry is always torn by other appends

**Found by** the testers of the core protocol and of sizes (ST2).

**How it showed.** `push --tags` of 600 tags over HTTP at 512 kbit/s, or of 3,000 over SFTP, exited 6 on every attempt while other labs
pushed.

**Cause.** The server wrote the entry in several pieces, and other entries landed inside both copies of its frame. The client only sent it
again.

**Fix.** `bkv-fileserver` writes an entry's append in one piece once it has arrived. Where a server still splits it, an entry above 32 KiB
that is torn three times is refused, with the advice to push fewer refs. The push compares the refs first, as a checkpoint can hide an
accepted entry, and then skips the second server. It exits 2, or 6 if an attempt is unacknowledged.

**Test.** `TestSlowAppendOfAnEntryIsNotTornByOthers` and `TestLongEntryThatIsAlwaysTornIsRefusedWithTheWayOut` fail on 0.3.
`repro_entry_always_torn.py` and `repro_torn_large_entry.py` pass, the second by the refusal.

**Cost.** The file server holds up to 8 MiB for each such append. It needs the upgrade too.

**No fix saves the long entry itself.** A frame moves only the refs that it names, so an atomic push needs contiguous bytes for each. Beyond
one write, other clients can always tear it.

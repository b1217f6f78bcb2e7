# XN7: a restarted watcher keeps the disk full

**Found by** the tester of the fixes of merges and clients.

**How it showed.** After the exit of [XL5](bug-XL5-failed-write-keeps-the-disk-full.md), 2 MiB were free. The next watcher filled them and kept running, so `put` exited 1.

**Cause.** A store retained up to 4 MiB of a failed write.

**Fix.** It retains 64 KiB, and counts a partial write.

**Test.** `TestStoreThatHasFilledTheDiskMustBeReopened` has a case of 1 MiB, which fails without the fix.

**Cost.** systemd restarts such a watcher until the disk has room.

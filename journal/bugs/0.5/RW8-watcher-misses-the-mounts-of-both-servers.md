# RW8: a watcher does not retry while the directories of both servers are empty

**Found by** an independent tester, who emptied both directories for 8 s, as when sshd starts before the mounts after a site's reboot. It also shows at 5d267e08.

**How it showed.** With `--interval 4m`, a commit was still unsaved 85 s after the mounts.

**Cause.** That sync exits 8, and only exits 5 and 6 got retries. The fix of [RW3](RW3-watcher-misses-a-mount.md) covered only a partial sync.

**Fix.** A sync that fails with `replica.ErrEmpty` gets the retry delays of an outage. It is still logged as an error, since both stores may be lost.

**Cost.** If both disks were replaced, each watcher repeats its sync at delays that grow to its interval.

**Test.** `TestWatcherRetriesWhileTheVolumesOfBothServersAreAbsent`.

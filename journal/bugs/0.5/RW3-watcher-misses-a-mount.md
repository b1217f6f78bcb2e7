# RW3: a watcher misses the return of a server whose directory was empty

**Found by** an independent tester, who started sshd 5 s before the mount of its volume.

**How it showed.** A commit stayed on one server for a whole `--interval`, against 3 s before 80681476.

**Cause.** That commit replaced the retries by polls of the file `state` while a server is out of service. An empty server has no store directory, so every poll failed, which counted as no change.

**Fix.** A server without a store gets the retries of an outage again.

**Cost.** Until a replaced disk is admitted, each watcher repeats whole syncs at growing delays, as in release 0.5.

**Test.** `TestWatcherRetriesWhileTheVolumeOfAServerIsAbsent`.

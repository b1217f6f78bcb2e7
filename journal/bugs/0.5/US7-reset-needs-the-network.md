# US7: a lab that follows `approved` could not drop a commit during an outage

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `reset --hard HEAD~1` exited 6, and the watcher published the secret when the network returned.
- **Cause.** The check that no remote branch contains the commit needed the deferred history of `origin/approved`.
- **Fix.** A lazy clone stores, with each commit, which commits it has made since its other remote branches and tags last changed. Those heads cannot contain them. That a commit was made here is not enough, since a fetched head may contain it after a push.
- **Test.** `TestResetDropsANewCommitOfflineBesideADeferredHistory`.

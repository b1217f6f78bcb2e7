# GU9, OU14: new directories were world-readable, or unsynced

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Every local user could read the root that `bkv-fileserver` had created. strace showed no fsync for the parents that `remote init` had created.
- **Cause.** The first used the default mode, and the second `os.MkdirAll`.
- **Fix.** The root gets the mode 0700, and the parents are created by `vfs.MkdirAll`.
- **Test.** `TestOnlyTheOwnerCanEnterACreatedRoot`, `TestParentsOfANewRemoteSurviveAPowerLoss`.

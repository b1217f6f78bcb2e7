# US17: after `switch approved`, the watcher published the lab's files there

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The remote's `approved` had the lab's keys, with a healthy watcher.
- **Cause.** An import committed to whichever branch was current.
- **Fix.** An import is bound to the branch of its first scan, in the durable file `.bkv/watch-branches.json`, or to its `branch` setting. It checks that again under the write lock.
- **Test.** `TestImportIsBoundToItsFirstBranch`.

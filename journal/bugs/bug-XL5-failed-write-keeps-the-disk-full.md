# XL5: a failed write keeps the disk full while the repository is open

**Found by** the tester of the clients.

**How it showed.** After a `Put` or a watcher's pull that did not fit, no process could write until that one ended.

**Cause.** The records of the failed call stay in the pack, and each later commit retries the rest. Only `Close` truncates them, and no error asked for it.

**Fix.** After over 64 KiB of uncommitted records, that error is `ErrReplaced` too. A program then reopens the repository, as documented, and a watcher exits.
Discarding the records in the open store was rejected: a concurrent call may already refer to them.

**Test.** `TestStoreThatHasFilledTheDiskMustBeReopened` fails without the fix. The tester's program ignores the error's class and does not reopen, so it still fails.

**Cost.** Such a failure also ends the other calls of that `Repository`, and a watcher needs its restart.

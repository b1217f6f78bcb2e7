# YC2: a clone forgets a failed fsync that it could not record

**Found by** the sixth tester of the core.

**How it showed.** Over SFTP, the fsync of `lengths` failed, and then the lab's link did, before `packs/failed-fsync` existed. The same lab's next push exited 0 without a remount.
After a restart of the server, `clone` exited 8.

**Cause.** `recordSyncFailure` tried the marker for one retry timeout, and the clone stored nothing.

**Fix.** The clone first stores the epoch of the failure durably. Each later load creates the marker, unless the epoch markers show a `repair` since. Healing does not count, as no remount precedes it.

**Test.** Both cases of `TestCloneRecordsAFailedSyncOnceItsLinkReturns` fail without the fix. `TestRepairSupersedesAnUnrecordedSyncFailure` guards the repaired server. Both variants of the script pass.

**Cost.** Each session looks for one more local file for each server.

**Limit.** Until that clone reaches the server again, the others cannot know of the failure: see [KB14](bug-KB14-lost-fsync-reply.md).

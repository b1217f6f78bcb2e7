# TC3: a failed readdir is taken for a complete listing

**Found by** an independent tester.

**How it showed.** With a read error in one directory of records, `remote gc` deleted the packs of a saved branch, and `clone`, `remote copy` and `repair` exited 0 without it.

**Cause.** OpenSSH answers a failed readdir with the end of the directory, and skips an entry whose lstat fails.

**Fix.** A listing without "." is a read error if the server's other listings have it. That misses a skipped entry, and a file system without "." such as the tester's. So those commands also read each [marked](../../marks.md) record by its path, and `remote gc` each recently witnessed one. A fetch does so only when it lists a member without a usable peer, for three more requests beside the listing.

A partial push, or one of release 0.5, has no mark, but every entry gets a note. So `ListKnownRefs` adds the refs of the last sweep and of the later notes, and the sweep keeps a known ref that its listing omits. That costs one more read, 16 stats, and the notes since the last sweep.

**Test.** `TestCollectionKeepsThePacksOfARecordThatTheListingOmits`, `TestCloneHasARecordThatTheListingOmits`, `TestCloneAndCopyHaveAnUnmarkedRecordThatTheListingOmits`, `TestAdmittedServerGetsARecordThatTheListingOmits`, `TestListingWithoutTheDotEntryIsUnreadableIfOthersHaveIt`.

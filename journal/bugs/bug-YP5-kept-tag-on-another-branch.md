# YP5: `sync` does not push back a kept tag on a commit of another branch

**Found by** the tester of the later fixes of restores.

**How it showed.** As in [YO6](bug-YO6-incomplete-tag-is-never-pushed-back.md), but the lab synced a branch of its own. The tag stayed missing, and `verify` advised a `sync`.

**Cause.** The tag waits for a tracking ref that includes its commit, and that sync updates only its own.

**Why it is open.** It was found too late for a tested fix, and none was tried. `fetch` and then `sync` push the tag back.

**Test.** `TestKnownIssueSyncOfAnotherBranchDoesNotPushBackAKeptTag` is the expected failure.

**Closed later.** The guess of when the tag can be pushed back is deleted: every sync tries, at the cost of a fetch while the tag stays lost
(`TestSyncOfAnotherBranchPushesBackAKeptTag`). The first version made each of those syncs exit 8; only the first report is an error now.

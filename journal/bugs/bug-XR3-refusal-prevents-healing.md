# XR3: a lab that has pulled a lost partial push exits 8 on each `sync`

**Found by** the tester of the fixes of remotes.

**How it showed.** A push of two branches reached one server, a lab pulled one of them, and that server was restored. The lab's syncs then saved nothing, and started no healing.

**Cause.** The fix of [PR4](bug-PR4-push-splits-the-push-of-a-stale-server.md) refused the intact server, which then did not count as a source for healing.

**Fix.** That fix is undone, so PR4 is open.

**Test.** `TestKnownIssuePushSplitsAPushThatOnlyAStaleServerHas` requires exit 5 of such a push.

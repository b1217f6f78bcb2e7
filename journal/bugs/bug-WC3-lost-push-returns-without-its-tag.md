# WC3: a fetch puts back the branch of a lost partial push without its tag

**Found by** the fourth tester of the core.

**Steps.** A push of a branch and a new tag reaches only the first server, which is then restored and repaired. A full clone that has both refs fetches.
Since a new tag needs both servers to answer, the second one has to fail during that push.

**Effect.** The branch returns, and the tag does not. The push was never saved, the clone keeps the tag, and `push --tags` restores it.

**Cause.** A fetch expects a tag only if it has seen it on every server.

**Tried.** Expecting every tag that a full clone has seen on one server. Any reader then pushes back a tag that was never saved, and can take its name from
another lab, so `TestFetchedTagIsProvisionalUntilItIsSeenOnBothServers` failed.

**Fix.** Before a fetch or a push replaces the known refs, it marks each unsaved tag that has the token of a tracked branch. After a later partial push of that
branch, the tokens' group sizes decide. A marked tag is pushed back like a branch while its name is free, also by `repair`.

**Test.** 11 of the 14 cases of `TestLostPartialPushReturnsWithItsTag` fail without the fix. The script passes, with a full second server in place of a stopped one.

**Cost.** Such a push returns only once the first server is in service, since its tag needs that server.

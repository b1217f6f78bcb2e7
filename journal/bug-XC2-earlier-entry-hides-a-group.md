# XC2: an entry of an earlier release hides a partial push of several branches

**Found by** the fifth tester of the core. It is the rest of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches reached only the first server, and release 0.3 had made it, or then moved one of them. During an outage of that server, a
`sync` of 0.4 gave the second one only that branch.

**Cause.** A token of an earlier release states no group size, which counted as 1.

**Fix.** A fetch or a push that sees such a token on one server follows it through the entries that it has loaded, back to the other server's head. It stores the
size, or states it in its own token. If those entries end first, the size is unknown.

**Test.** Two cases of `TestEntryOfAnEarlierReleaseDoesNotHideAMissedPushOfSeveralBranches` fail without the fix, and two require that other pushes continue. Both variants of the script pass.

**Cost.** No request. During alternating outages, a push exits 6 if its branch lags by an entry of an earlier release that preceded the checkpoint at the clone's fetch.

# XC2: an entry of an earlier release hides a partial push of several branches (one case open)

**Found by** the fifth tester of the core. It is the rest of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches reached only the first server, and release 0.3 had made it, or then moved one of them. During an outage of that server, a
`sync` of 0.4 gave the second one only that branch.

**Cause.** A token of an earlier release states no group size, which counted as 1.

**Fix.** A fetch or a push that sees such a token on one server follows it through the entries that it has loaded, back to the other server's head. It stores the
size, or states it in its own token.

**Test.** Both cases of `TestEntryOfAnEarlierReleaseDoesNotHideAMissedPushOfSeveralBranches` fail without the fix. Both variants of the script pass.

**Cost.** No request. During alternating outages, a push also exits 6 behind such an entry of several refs that was saved after the clone last saw the other server.

**What remains.** An entry before the checkpoint still counts as a move of one ref: `TestKnownIssueEarlierEntryBeforeTheCheckpointHidesAMissedPush`.

**Attempt, undone.** Counting its size as unknown. A tester of the fixes then found XR4: after one saved sync of 0.3, syncs exited 6 although every push had one branch.
`TestEntryOfAnEarlierReleaseDoesNotStopAPushThatSplitsNone` guards that, and the script passes. Reading further back would cost every fetch in an outage.

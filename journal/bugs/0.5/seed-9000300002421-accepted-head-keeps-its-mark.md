# `remote status` reports a discarded head after its loss was accepted (open)

**Found by** the simulation, seeds 9000300002421 and 9000300006488, each with a single server.

**How it showed.** After a successful `repair --accept-loss`, `remote status` in another clone exited 8 with "no server has commit", and advised `--accept-loss`. `verify` lists that problem too.

**Cause.** The repair moved a branch back from an incomplete head. A gap with unknown parents hid the branch of an intact descendant, so `findOrigin` named its `recovered/` branch after the one that had moved back.
The repair's pass had read that branch, so `excludeRecovered` took the head's mark for contained, and not for accepted. It kept the mark, since the branch's new head got none. `acceptDiscardedHeads` then added an acceptance.
A mark beside its acceptance is that of a later push, which `absent` does not excuse. The `recovered/` branch has no mark either, so the other clone's check did not read it.

**What ends it.** A push to that branch and then `maintain`, or a `repair` in a clone with the lost objects. Another `--accept-loss` does not, and neither does `maintain` alone. Each was checked with the test's scenario.

**Attempt.** In a prototype, `acceptDiscardedHeads` also deletes the mark that it accepts. The test then passes, and so do the tests of marks and accepted losses in `internal/heal`.
It has had no long run and no independent test, and a wrong release would hide a loss, so it is not applied.

**Test.** `TestKnownIssueStatusReportsAnAcceptedHeadBelowARecoveredBranch`.

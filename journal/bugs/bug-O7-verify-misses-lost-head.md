# O7: `verify` exits 0 in the clone whose saved commit no server has

**Found by** the tester of the operator's tools, and that of histories (H3).

**How it showed.** Both servers were restored, and another clone ran `repair`. The lab's `verify` and `remote status` then exited 0.

**Cause.** Both compared only positions, which a new epoch supersedes.

**Fix.** Both compare the clone's known heads with the refs (`ListLostSavedHeads`). A missing head that was durable on every server is a
problem, also after a fetch has failed to push it back. Any other gives a warning, since a power loss alone can remove it.

**Test.** `TestVerifyAndRemoteStatusReportALostHead` fails on 0.3, and `TestReportSchedules` reports the mutation that skips the comparison.
Both scripts pass.

**Found later by the simulation** (seed 2000000002568): a push of another ref deleted the known ref of the lost head, after which `verify` only
warned. A push now keeps that evidence. `TestPushOfAnotherBranchKeepsTheEvidenceOfALostHead` fails without that.

**Cost.** After a new epoch, they read the commits since the clone's last fetch of each branch.

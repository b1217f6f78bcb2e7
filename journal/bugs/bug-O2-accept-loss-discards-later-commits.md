# O2: `--accept-loss` discards intact later commits

**Found by** the tester of the operator's tools.

**How it showed.** One server lost an old pack, and the other was replaced. The first run put the new server in service 11 commits behind,
and the second moved `main` back on both.

**Cause.** The first run dropped the heads that it could not copy. The second took that server for one that had lost nothing, and so the
commits for unsaved.

**Fix.** `headSelector` judges commits by their objects. The retained history is stored on every server before a ref moves, and no remaining
problem is dropped. Only a partial push is still left out, if the other server is in service, lacks nothing, and has never had an accepted
loss. That keeps full clones working. The head's intact values then go to a `recovered/` branch.

**Test.** `TestAcceptedLossKeepsLaterCommitsOnAReplacedServer` and the property test `TestAcceptedLossLeavesEveryIntactCommitReachable` fail
on 0.3. The script passes. `TestLastCopySchedules` catches the mutation that discards descendants. Changed fault test:
`startPushAcrossAcceptedLoss` assumed that the repair takes under 5 simulated seconds, and it takes 5.6. It now pauses for 10, and checks
that assumption.

**Cost.** The command hashes both servers, reads every header, and downloads the damaged uploads.

**Tried.** Keeping every incomplete ancestor made full clones exit 8 for a commit that was never saved. Copying only the readable part of a
tree omitted values behind a lost node, to which descendants refer.

`TestRepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck` has the same change of its pause, and the same check.

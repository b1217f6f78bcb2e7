# TO5: `repair` skips a lost head whose commit is on another branch

**Found by** the tester of the operator's tools.

**How it showed.** A saved fast-forward of `main` was not restored, with exit 0.

**Cause.** A head counted as included if any slice had its commit.

**Fix.** It counts only if the length record shows it as an earlier head of that ref. A successful `repair` also ends with the exact
comparison of O18, which pushes such a head back.

**Test.** `TestRepairRestoresALostFastForwardToACommitOfAnotherBranch` and `TestRepairRestoresALostFastForwardToAnotherBranchsCommit` fail on
0.3. The script passes.

**Cost.** A repair in an outdated clone reads the record once more.

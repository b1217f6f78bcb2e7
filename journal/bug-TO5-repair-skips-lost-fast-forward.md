# TO5: `repair` skips a lost head whose commit is on another branch

**Found by** the tester of the operator's tools.

**How it showed.** `repair` exited 0, and no branch showed the saved move of `main`.

**Cause.** To avoid a long download, a head counted as included if the server had its commit in any slice.

**Fix.** A successful `repair` ends with the exact comparison of O18, which pushes such a head back.

**Test.** `TestRepairRestoresALostFastForwardToAnotherBranchsCommit` fails on 0.3. The tester's script passes.

**Cost.** That of O18.

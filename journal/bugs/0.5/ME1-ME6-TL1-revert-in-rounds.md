# ME1, ME6, TL1: `revert --author` ran one merge for each run of commits

- **Found by** the independent check of 9dcd9345 (ME1, ME6) and a tester of the clients (TL1).
- **How it showed.** A lab changed a table twice, and another author changed it in between. `take: "before the commits"` undid only the
  newer commit, and exited 0. A file from `--write-resolve` was rejected as outdated. An analyst's later edit to the lab's intermediate value was undone.
- **Cause.** Each round was a merge with its own base, target and conflict ID. One round took the analyst's value for an equal change, and the next for the lab's.
- **Fix.** `merge.Inverter` computes one base and one target for each key, and the revert is one merge. See [the design](../../revert-as-one-merge.md).
- **Tests.** `TestRevertOfAnAuthorAgreesWithModel`, `TestRevertOfConcurrentCommitsUndoesEach`, `TestRevertTakesTheValueBeforeAllSelectedCommits`.

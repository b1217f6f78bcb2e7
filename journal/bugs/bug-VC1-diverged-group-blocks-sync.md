# VC1: no sync succeeds after two branches have diverged together

**Found by** the third tester of the core. It is a regression of [LIM9](bug-LIM9-later-push-splits-partial-push.md)'s fix.

**How it showed.** Two labs each pushed `main` and another branch together, one to each server. Every later `sync` of either branch exited 6 after
a minute, also after `maintain`. Release 0.3 merged them.

**Cause.** The push waited until replication had moved the other branch. Replication cannot move a branch that has diverged, and creates a
`recovered/` branch instead.

**Fix.** A server has received a move if it has the `recovered/` branch of the other server's head. Two more cases of this kind:

- A move beyond the search of 8 MiB counted as missed for good, if the pushed branch itself had diverged. Its `recovered/` branch now ends that.
- If the wait timed out for one server only, the other was excluded as if the first were unreachable, although its entries had been searched.

**Tests.** The three cases of `TestSyncMergesBranchesThatHaveDivergedTogether`, and `TestSyncOfADivergedGroupCommitsOnTheServerThatHasReceivedItsPart`,
fail without the fix. `TestLabsThatPushOneGroupThroughRandomOutagesConverge` runs 12 seeds. Of the first 30, 10 failed before, and the first 300 pass.

**Cost.** The first such sync runs a maintenance step, and took 21 to 22 s on local file servers. While one server is unreachable, the diverged branches can still be pushed only together.

# WC1: on an aged remote, no sync merges a split branch

**Found by** the fourth tester of the core.

**How it showed.** `lengths` grew by 16 MiB after the last move of a branch, which then diverged between the servers. Every `sync` exited 6, also after `repair`.

**Cause.** A move beyond the search counted as one of several refs on both servers, and replication cannot move a branch that has diverged.

**Fix.** That of [VC1](bug-VC1-diverged-group-blocks-sync.md): the `recovered/` branch of the other server's head ends the wait.

**Test.** The case "long outage" of `TestSyncMergesBranchesThatHaveDivergedTogether` fails without that rule. The tester's script passes.

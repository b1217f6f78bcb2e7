# TR4: a replacement fails at random after the loss of several tree nodes

**Found by** the tester of the repair fixes.

**How it showed.** `repair --quick` exited 8, although nothing new was lost.

**Cause.** A concurrent walk names any one of the lost nodes, and the accepted gap named another.

**Fix.** The gap of an accepted incomplete commit may name any accepted object.

**Test.** `TestGapOfAnIncompleteCommitMayNameAnyAcceptedNode` checks the rule, as the race is not deterministic. The script passes.
The test fails if a gap must name its own object.

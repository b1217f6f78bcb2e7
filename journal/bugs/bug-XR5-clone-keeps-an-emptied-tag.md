# XR5: a clone keeps an emptied tag after `repair` has restored it

**Found by** the tester of the fixes of remotes. It is the rest of [XP1](bug-XP1-emptied-tag-never-returns.md).

**How it showed.** In a clone from between `--accept-loss` and that `repair`, a read at the tag exited 7 after a fetch. The commit without keys got a `recovered/` branch.

**Cause.** The fetch treated the emptied tag like any other, which never moves.

**Fix.** A fetch replaces it, and does not count its commit as lost. [XS2](bug-XS2-another-repository-moves-an-emptied-tag.md) narrows that.

**Test.** `TestRepairReturnsAnEmptiedTagToItsCommit` has such a clone.

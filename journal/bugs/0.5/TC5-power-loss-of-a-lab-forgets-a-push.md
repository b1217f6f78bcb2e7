# TC5 and TC6: a lab forgets its push in a power loss

**Found by** an independent tester, at 9dcd9345.

**How it showed.** `reset` dropped a saved commit as never pushed. A push exited 0 without reading back a partial one, whose only copy was corrupt.

**Cause.** No local evidence of a push was synced. The comment said that a push without it only sends more, but it also checks less.

**Fix.** Before its first entry or offer, a push durably replaces one copy of its state, which also has the last head that was sent of each branch. Syncing the two existing states, each with the copy that guards against a torn write, would take three or four replaces.

**Cost.** One local fsync ([at first two](../../durable-write-in-place.md)), between round trips 1 and 2 of each push that moves a ref. No request.

**Tests.** `TestPushReadsBackAPartialOneAfterThePowerLossOfItsClone`, `TestResetKeepsASavedCommitAfterThePowerLossOfItsClone`.

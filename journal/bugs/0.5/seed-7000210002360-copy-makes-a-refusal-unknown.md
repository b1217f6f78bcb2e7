# A push that had only copied older moves reported an unknown outcome

**Found by** the simulation, seed 7000210002360 at bd42babe.

**How it showed.** A push of three refs met no fault, and exited 6 with "an append was not acknowledged". It should have been refused.

**Cause.** It copied its earlier partial pushes of two branches to the second server. Meanwhile another lab's partial push took one of them there, which ended the push before any entry of its own.
The copy had given the other branch its pushed head, and counted like an entry of the push. With a refusal, that means an unknown outcome.

**Fix.** A refusal ignores the moves that only a catch-up has copied. Any healer could have copied them a moment earlier, and the push would then have been refused. No request changes.

**Test.** `TestPushThatHasOnlyCopiedMovesIsRefusedWithoutDoubt`.

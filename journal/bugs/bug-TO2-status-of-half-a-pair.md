# TO2: `remote status` reports half a pair as healthy

**Found by** the tester of the operator's tools.

**How it showed.** With one URL of a pair, it and `maintain` exited 0.

**Cause.** Neither compared the number of URLs with the format.

**Fix.** Both exit 5, and `replicated_percent` is not 100.

**Test.** `TestStatusAndMaintenanceOfHalfAPairArePartial` fails on 0.3. The tester's script passes. The setup of
`TestPartialPushSurvivesCorruptionBeforeTheCheckpoint` now expects that error from its `maintain`.

# SM2: `remote status` counts a missing commit that no ref needs

**Found by** the simulation, in seed 3000000003042.

**How it showed.** After an accepted loss, the status reported a discarded commit as missing.

**Cause.** A routine scrub listed the commit again, and only the next maintenance step found that no ref needs it.

**Fix.** The step that scrubs also classifies.

**Test.** `TestRoutineScrubReportsNoMissingCommitThatNoRefNeeds` fails without the fix.

# PR1: `maintain` leaves a corrupt object index

**Found by** the author of receipts, whose longer record gave an existing test more index runs.

**How it showed.** After every index file was corrupted, one `maintain` left several runs, and lookups took more requests. Answers stayed right.

**Cause.** `Index.Verify` checked only the runs in use. Excluding a corrupt one brought back the runs that it had superseded, unchecked.

**Fix.** It repeats until the runs in use are intact.

**Test.** `TestAnswersSurviveLossOfDerivedFilesAndUpkeepRestoresThem`, unchanged, failed in 3 of 3 runs without the fix.

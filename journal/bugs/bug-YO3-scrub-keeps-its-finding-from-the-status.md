# YO3: `status` says saved after the clone's scrub has found a loss

**Found by** the tester of the operator's tools.

**How it showed.** `maintain` found a value without an intact copy, and exited 0 without a warning. The monitoring check of that clone passed.

**Cause.** Only `repair`, `verify` and `remote status` stored such a finding in the clone.

**Fix.** A step that has read every server warns of a missing commit that a ref needs, and stores the finding.

**Test.** `TestCloneReportsTheLossThatItsScrubHasFound` fails without the fix. The script passes.

**Cost.** Each clone that runs a step then reports the loss until `packs/unrepaired-loss` is deleted, by `repair` or at the end of the scrub's pass.

# O10: an old marker hides a later loss

**Found by** the tester of the operator's tools.

**How it showed.** A `repair` during an unfinished restore accepted a missing file. After the file was copied and lost again, `remote
status` exited 0.

**Cause.** Short-pack markers were never updated.

**Fix.** A return to service, and each full `repair`, raise or delete the marker of a pack that has grown.

**Test.** `TestShortMarkerDoesNotHideTheLossOfACompletedPack` fails on 0.3. The script passes.

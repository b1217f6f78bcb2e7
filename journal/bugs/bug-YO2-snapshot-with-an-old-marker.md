# YO2: the restore of a snapshot with an old `packs/restored` records no gap

**Found by** the tester of the operator's tools.

**How it showed.** `BRANCH@{DATE}` gave the older value for the date of a lost push.

**Cause.** A restore is identified by the time of that marker, and the guide's `mkdir -p` kept the time of the earlier one.

**Fix.** The guides' procedures `touch` the marker.

**Test.** `TestDocumentedRestoreRenewsTheMarkerOfASnapshot` runs the guide's command, and fails without the fix.

**Cost.** None.

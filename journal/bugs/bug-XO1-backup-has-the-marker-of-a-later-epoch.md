# XO1: a backup with the marker of a later epoch takes the restored remote out of service

**Found by** the fifth tester of the operator's tools.

**How it showed.** A `repair` ran between the backup of `lengths` and that of `packs/`. After the restore of every server and its `repair`, the first lab flagged them all.

**Cause.** The second repair repeated the epoch's number, which then had both markers. The lab knew one of them, so it saw a restore without a repair.

**Fix.** A fence is repeated until its epoch exceeds every marker of that server. A lab cannot decide by the further marker instead: a concurrent repair leaves one too.

**Test.** `TestLabSyncsAfterTheRestoreOfABackupWithTheMarkersOfLaterEpochs` fails without the fix. The script passes.

**Cost.** Each fence lists the markers. One more fence follows for each such epoch, also after a repair that was killed before its entry.

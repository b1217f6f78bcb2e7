# YP6: in format 1, a retained push behind an aborted append is not restored

**Found by** the tester of the later fixes of restores.

**How it showed.** `repair` exited 8, and `--accept-loss` discarded its intact values.

**Cause.** The search of [YO4](bug-YO4-lazy-clone-forgets-a-retained-push.md) expected such a header directly after the previous table.

**Fix.** It also tries each offset, backwards, in the 4 KiB before the header's own table. The header's commits must begin at a record of that table,
since a byte of the marker can otherwise read as a part of their length (`TestHeaderOfFormat1IsFoundAfterAnyMarker`).

**Test.** `TestRepairFindsARetainedPushWhoseSliceTheCloneHasForgotten` fails without the fix. The script passes.

**Cost.** Up to 4,096 decodings for each such header.

# YC1, YC2, YC4 and YC7: the scrub's list of lost slices

**Found by** an independent tester.

| id | how it showed | cause | fix |
|---|---|---|---|
| YC1 | Once the next pass had begun, `repair --quick` exited 0 and restored nothing, while `remote status` exited 8. | It tested only the count of the current pass. | One predicate covers both passes. |
| YC2 | A paused step resumed after a repair. The status then missed a loss, or reported a settled one for a whole pass. | Each batch replaces the cursor, which had the list. | `lost-slices` is written only by a client that has changed the list, and each reader combines it with the cursor. |
| YC4 | Bit rot that a step met while the other server was down stayed "lost" for a whole pass. | Bounded steps never retried, and a new pass kept only a count. | The addresses outlast the pass, and the first step that reaches both servers retries them. |
| YC7 | `remote gc` deleted a refused push with the last copy of a value, which `repair` would have used. | It retained packs only for a lost push. | It retains them while the status reports a lost slice. |

The first design took the whole list from `lost-slices`. It was dropped before it ran: a second healer's new pass empties that list, and a repair that resumed the first one's cursor would have skipped a lost slice.
So the current pass's list is the union of both files, and a slice that only the cursor has is retried. Release 0.5 drops the field that says that the copy is current, so its cursor counts alone.

Not listing a slice while the other server is silent was rejected too, since a server that never returns would hide the only copy's bit rot.

**YS1, a regression.** I removed the retry at the start of a bounded pass as dead code, since no step reaches it. `remote copy` does, and a tester's copy then exited 0 with a lost slice.
It now retries and reports the slices of both passes in every run (`TestCopyRetriesALostSliceOfItsPreviousPass`).

**Two remainders,** from the same tester. A repair dropped the list of an unfinished pass, so its interruption ended the report (YS4). A repair's pass and a retry now keep it as that of the previous pass.
`remote gc` ignored what `verify` had found in its own clone (YS5). It hashes those slices again, and retains if no member has one intact. The collection of another clone knows only what the scrub has found.
The tests are `TestInterruptedRepairKeepsALossOfAnUnfinishedPass` and `TestCollectionRetainsTheLastCopyOfAValueThatItsCloneHasFoundCorrupt`.

**Cost.** One more read for each read of the cursor, in the same round trip.

**Tests.** `TestQuickRepairSettlesALossOfThePreviousPass`, `TestLateWriteOfAStepHidesNoLossThatARepairHasFound`, `TestLateWriteOfAStepRevivesNoLossThatARepairHasSettled`,
`TestStepRetriesASliceThatWasLostOnlyDuringAnOutage`, `TestCollectionRetainsTheLastCopyOfAValueWhoseSliceIsLost`.

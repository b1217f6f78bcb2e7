# ME3, ME8: records that merges had reordered

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `blame` named a merge for a lab's record, and the revert of that record conflicted because "the other moved it".
- **Cause.** `blame` matched lines by a diff, and the merge took any move of a deleted record for a possible second addition.
- **Fix.** `blame` matches each record or setting that both versions have once by its identity. In a revert or cherry-pick, a deletion conflicts only with a move past a later record, since only that can be a rotation and a second addition. An appended record is last in its commit, so its revert merges. Ignoring every move, as first suggested, would delete a record that was rotated out and appended again. The first version applied this to merges too, and `TestReleasedMergesKeepTheirBytes` showed that their outcomes then differ between releases.
- **Fix for merges (ME8).** Only a conflict of the heads is tried again without the check of moves, so no base and no clean merge changes. The result counts if the commits that some head lacks show no move by an ordinary commit, no resolution, and no addition of a record that its deletion has not seen.
  That reads each version of the log in those commits, only after such a conflict. A merge of bases still conflicts, so two branches that merge each other across such a deletion can.
- **Test.** `TestBlameAndRevertFollowRecordsThatMergesHaveReordered`, `TestMovedRecordMatchesItsEarlierLine`, `TestDeletionOfARecordThatAMergeHasReorderedMerges`, `TestMergedLogsWithDeletionsHaveTheRemainingRecords`.

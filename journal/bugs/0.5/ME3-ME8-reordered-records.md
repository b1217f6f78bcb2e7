# ME3, ME8: records that merges had reordered

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `blame` named a merge for a lab's record, and the revert of that record conflicted because "the other moved it".
- **Cause.** `blame` matched lines by a diff, and the merge took any move of a deleted record for a possible second addition.
- **Fix.** `blame` matches each record or setting that both versions have once by its identity. In a revert or cherry-pick, a deletion conflicts only with a move past a later record, since only that can be a rotation and a second addition. An appended record is last in its commit, so its revert merges. Ignoring every move, as first suggested, would delete a record that was rotated out and appended again. The first version applied this to merges too, and `TestReleasedMergesKeepTheirBytes` showed that their outcomes then differ between releases. So a merge of a deletion with a reordered log still conflicts.
- **Test.** `TestBlameAndRevertFollowRecordsThatMergesHaveReordered`, `TestMovedRecordMatchesItsEarlierLine`.

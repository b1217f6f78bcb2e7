# RA9: `revert --author` conflicted, or brought a reverted value back, when concurrent branches repeated a value

- **Found by** the review of the fix of ME1 (the conflict, a regression). The model test for its fix found the wrong result, which release 0.5 has too.
- **How it showed.** One lab changed and restored a key while another changed it, and the revert of both conflicted.
  If two labs each restored a cell after one had pulled the other's edit, the revert exited 0 and set the cell to that edit.
- **Cause.** Changes were combined if they were consecutive in the log and their values matched. The log alternates between branches, so one branch's changes stayed apart.
  And a combined change hid the intermediate value from which another branch had started.
- **Fix.** Changes are combined, in the order of the log or else by branch, only if the results all start from one value. They are also combined on one line of history. Otherwise each commit is inverted by itself.
- **Tests.** `TestRevertUndoesAlternatingCommits`, and `TestRevertOfRepeatedValuesOnBranchesAgreesWithModel` with 1,000 of these seeds:

| option | seeds | clean reverts | wrong among them |
|---|---|---|---|
| Release 0.5 | 4,000 | 1,351 | 3 |
| Always combine by branch | 4,000 | 1,914 | 12 |
| Before this fix | 12,000 | 3,630 | 6 |
| Combine by branch if all results start from one value | 12,000 | 5,547 | 6 |
| The same, and do not combine other concurrent changes (chosen) | 12,000 | 5,456 | 0 |

- **Cost.** The last step turns 85 right results of the fourth row into conflicts. A key that other commits changed in between takes up to one ancestry query for each combined change, which a lazy clone may send to its remote.
  Each change stays in memory until all are read. Neither was timed.
- **The remaining conflicts.** 70 of the 12,000 histories still conflicted without a merge or another author. No rule on values alone separates them from another author's edit, so the history now decides a conflict:
  if only selected commits have written the key since the parent of the oldest, and no merge has resolved it, it gets that parent's value. No clean revert changes. The model test now forbids every conflict in a history without the analyst's commits, also after merges between the labs.
  That takes one `log --key` of the range for each such conflict.
- **Not solved.** Of 5,000 seeds, 2,871 reach the revert. Release 0.5 reverts 1,661 of those, and this release 2,450. 62 conflict only now, all with another author's edit of that key. In 59 of them that author has edited one of the labs' elements.
  In the other 3, and in 3 that 0.5 refuses too, the elements are disjoint, so the conflict is needless. The model test expects that failure.

## Disjoint elements, narrowed

The history now also decides a conflict under a rule if other authors have written the key. Their commits are applied to the value before the oldest selected change.
That result is taken only if the two groups have edited disjoint elements and added or removed none, and if it differs from the current value only in contents that the selected commits have written.

| option | needless conflicts in 8,000 seeds | wrong results |
|---|---|---|
| Undo each selected commit in the current value, and prefer its old contents | 7 | 0 |
| Apply the other authors' commits to the old value (chosen) | 2 | 0 |

The first failed because a preference settles neither a suspected renumbering of rows nor a conflict between settings. In the two that remain, the other author reaches one content on two branches, by edits that the rule cannot apply one after the other.
Skipping such a commit would end them, but could drop its comments or layout. The cost is two reads of the value for each of those commits, up to the first that shares an element, and only for a key that would be a conflict.
The test is `TestRevertOfRepeatedValuesKeepsOnlyEditsOfOtherElements`.

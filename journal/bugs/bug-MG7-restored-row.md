# MG7: Keeping a deleted row or column undid an edit

Found by the tester of merges. One lab deleted a row, one edited it, and a third had not pulled main's edit of it. `take` of
`ours` or `base` wrote the older value.

**Cause.** A restored row got the base of every step, and the last step could have an older base.

**Fix.** Keeping a deleted row, column or JSON object exits 2 if the bases or the current branch differ in it.

**Test.** `TestKeepingDeletedRowOrColumnUndoesNoEdit` and `TestResolutionsAreExactFromEveryHead`. Each fails on 0.3. The script
that first showed the bug passes.

**Cost.** Such branches must be merged one at a time. Included in the table of [MG4](bug-MG4-prefer-depends-on-direction.md).

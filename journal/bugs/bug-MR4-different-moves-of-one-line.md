# MR4: one of two different moves of a line is dropped

**Found by** a model of the merges of lists.

**How it showed.** Under `union`, both sides moved one line of a list, or one record, to different positions. The result had the order of one side,
without a conflict. No line was lost.

**Cause.** Lines are ordered like the rows of a table, where left wins. But a move of a line is an edit, as in [MR3](bug-MR3-revert-undoes-an-equal-move.md).

**Fix.** The rule reports the lines whose order it has dropped. The key conflicts if a commit with one parent on that side has deleted one of
them (`refuseDroppedMoves`). An order that merges have made is no edit, so logs still merge.

**Test.** `TestDifferentMovesOfOneLineConflict` was an expected failure, and now has a history. Its reviewer found that an import still
dropped the move; `TestImportOfAnotherMoveOfOneLineConflicts` covers that.

**Cost.** `import`, `revert` and `cherry-pick` read no history, and conflict whenever an order is dropped.

**What failed.** A conflict wherever the three orders all differ, which also refuses logs whose older records are in different orders.

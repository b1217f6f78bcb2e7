# MG10: `prefer` duplicated a moved row

Found by the tester of merges. One side sorted a table without unique keys, and the other edited a cell. Preferring the edit wrote
the row twice.

**Cause.** The move was reported as a deletion, and keeping the row ignored that it was also an insertion.

**Fix.** An edit of a row that the other side deleted conflicts as a whole value if that side also added a row with the key. The
case "shifted and rescaled" of `TestMergeRowsWithoutUniqueKeys` expected the resolvable conflict, and now expects this one.

**Test.** `TestPreferredEditOfMovedRowIsNotDuplicated`. Each fails on 0.3. The script that first showed the bug passes.

**Cost.** `prefer` no longer settles a real deletion, if that side also added a row.

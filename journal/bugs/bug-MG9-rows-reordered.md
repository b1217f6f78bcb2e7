# MG9: Rows by position were reordered

Found by the tester of merges. Each side deleted a row and inserted one further down. The result had another order than either
side.

**Cause.** On a tie, rows were compared by index, so unchanged rows counted as inserted and lost their order.

**Fix.** Such rows are uncertain, and an insertion beside them conflicts. See [MG17](bug-MG17-edit-in-other-block.md).

**Test.** `TestRowsByPositionKeepTheirOrder`. Each fails on 0.3. The script that first showed the bug passes.

**Cost.** Included in the table of MG17.

# MG3: `prefer` wrote another row's value

Found by the tester of merges. Rows had no unique key, and one of three heads forked before main inserted a row. The resolution
took the cell of the row above.

**Cause.** A location counts rows in one step's base, and was applied to the other bases.

**Fix.** A resolution exits 2 if the number of its row or line may differ between the bases or the current branch. With one base
it still applies; see [MG2](bug-MG2-edit-in-inserted-row.md).

**Test.** `TestResolutionStaysInItsRowIfBasesNumberRowsDifferently` and `TestResolutionsAreExactFromEveryHead`. Each fails on 0.3.
The script that first showed the bug passes.

**Cost.** Included in the table of [MG4](bug-MG4-prefer-depends-on-direction.md).

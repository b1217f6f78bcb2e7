# MG2: An edit landed in a third lab's new row

Found by the tester of merges. Without a unique key, lab a deleted a row, b inserted one beside it, and c edited the deleted row.
The edit went into the row of b.

**Cause.** Each step matched the merge of the earlier heads against the base again, where a deletion beside an insertion looks
like an edit.

**Fix.** Steps with one base carry each row's name, and the rows that were uncertain, to the next step (`table_check_steps.go`). A
head that touches a row on which the new matching disagrees conflicts. With different bases and any shifted row, two heads may not
change one row.

Refusing that in every merge of three heads was tried first. It also refused every cell resolution beside another lab's deletion.
Using the carried names for the merge, not only for the check, was rejected because it could change the order of rows in right
merges.

**Test.** `TestEditOfDeletedRowStaysOutOfInsertedRow` and `TestRowsWithoutUniqueKeysKeepTheirIdentity`. Each fails on 0.3. The
script that first showed the bug passes.

**Cost.** See [the table of costs](bug-MG17-edit-in-other-block.md).

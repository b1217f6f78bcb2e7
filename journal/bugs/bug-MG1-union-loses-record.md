# MG1: `union` lost or duplicated an appended record

Found by the tester of merges. Three labs appended records with a repeated line to one log, and pulled each other. A record that
both parents had was lost, or appeared twice.

**Cause.** Merges order records differently on different machines. Moves were handled only in a text without repeated lines;
otherwise a moved line was a deletion and an insertion.

**Fix.** If both sides have every record of the base and one has them in another order, the merge by line is kept only if it has
each record once. Otherwise records are merged like rows (`union_records.go`). A record starts at a line that identifies it or,
failing that, at a line like the base's first.

The generator showed two more conflicts between plain appends, both now merged: records that open with `---` or `{`, whose opening
counted as part of the previous record, and the first result that two labs have in common.

**Test.** `TestLabsThatAppendAndPullEachOtherKeepEveryRecordOnce` (15 formats, 3 or 4 labs, criss-cross merges of 2 or 3 heads,
each from every head) and `TestUnionKeepsRecordsWithCommonLines`. Each fails on 0.3. The script that first showed the bug passes.

**Cost.** Of 1,500 histories, 0.3 ends 249 with a wrong log or a conflict that the test does not allow; now none. Before the first
such failure, 18,427 merges that 0.3 completed keep their hash, and none changes or conflicts. A merge over a virtual base that
was wrong in 0.3 can get another hash.

If no single line identifies a record, and two labs start theirs with the same new line, they still conflict: those may be two
versions of one record.

# MG18: `union` kept a deleted line

Found by the tester of merges. One side deleted a line. The other changed it, and deleted the similar line above. There was no
conflict.

**Cause.** The changed line was paired with the first similar one.

**Fix.** A replacement by fewer lines conflicts with any other edit of those lines.

**Test.** `TestUnionConflictsOnDeletedLineThatIsChangedBesideDeletion`. Each fails on 0.3. The script that first showed the bug
passes.

**Cost.** Included in the figures of [MG8](bug-MG8-union-wrong-section.md).

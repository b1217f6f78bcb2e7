# TX2: different records with an equal first line conflict (open)

**Found by** the fourth tester of the merge fixes.

**How it showed.** Two labs appended records that start with `---`, and main corrected one. The merge of both reported the same change.
Release 0.3 merges it.

**Cause.** The fix of TV2 locates a repeated line by the previous unique line, which here belongs to the record before.

**Fix.** None. That fix stays, since TV2 lost an edit. Merging the branches one at a time works. See TX1.

**Test.** `TestDifferentRecordsWithAnEqualFirstLineAreNoEqualEdit` is the expected failure.

# TX2: different records with an equal first line conflict

**Found by** the fourth tester of the merge fixes.

**How it showed.** Two labs appended records that start with `---`, and main corrected one. The merge of both reported the same change.
Release 0.3 merges it.

**Cause.** The fix of TV2 located a repeated line by the previous unique line, which here belongs to the record before.

**Fix.** That of [TX1](bug-TX1-equal-edit-with-another-count.md), which locates no line.

**Test.** `TestDifferentRecordsWithAnEqualFirstLineAreNoEqualEdit` was an expected failure. The tester's script passes.

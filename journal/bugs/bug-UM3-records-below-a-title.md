# UM3: below a title, an edit lands in another record

**Found by** the tester of the second merge fixes.

**How it showed.** As in [UL8](bug-UL8-union-edit-in-another-record.md), but the records were below a line such as `runs:`, `[meta]` or `## Results`.

**Cause.** The search for the start of a record ended at the first unrepeated heading, so that the name of a setting was not taken for one.

**Fix.** Records are also sought within each section. The larger model then showed two more cases, which are fixed too: indented lines are
fields even if no two records share one, and a moved indented line is no sign that a side has sorted a list.

**Test.** `TestUnionKeepsTheIdentityOfRecordsBelowATitle` fails without the fix, and has no wrong merge in 120,000 with it.
`TestUnionMovesNoIndentedField` has the other two cases. The tester's script was not rerun, since it no longer exists.

**What failed.** Searching the whole text for any kind of line took settings for starts, and fell below the required share of clean merges.
Inferring the records from the result refused merges that existing tests require.

# YM2: `union` conflicts on two appended records with a comment between their fields

**Found by** the tester of the last merge fixes.

**How it showed.** Each side appended `id = N`, a comment, and `gain`. The merge exited 4.

**Cause.** The fix of XT8 took the comment for a title.

**Fix.** Prose is no title if both insertions start with one name, which the base has before the field below that prose.

**Test.** `TestUnionMergesAppendedRecordsThatStartWithAField` fails without the fix. The tester's script passes.

**Cost.** None.

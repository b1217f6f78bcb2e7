# YN7: `union` again moves a line into the other side's new record

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** The records had indented fields, or the line was a block such as `tags:`, or only a comment.

**Cause.** The exemptions of YM5 and YM6 were too wide.

**Fix.** Indented lines are part of a record again. A block is a title only directly above the record's first name. A comment alone is checked again.

**Test.** `TestUnionKeepsAnAppendedFieldInItsRecord` fails without the fix.

**Cost.** None measured.

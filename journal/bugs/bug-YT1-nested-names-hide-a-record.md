# YT1: `union` moves a field into a new record whose nested blocks share a name

**Found by** the tester of the final corrections.

**How it showed.** `status: invalid` marked the other side's new record, with exit 0. It was a regression of the fix of YN7.

**Cause.** The names of every indentation were compared, and a repeated name rules out a record.

**Fix.** The merge conflicts if either those names or only the outer ones show a record.

**Test.** The case "equal nested names" of `TestUnionKeepsAnAppendedFieldInItsRecord` fails without the fix.

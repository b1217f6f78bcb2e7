# YM5: `union` moves `20 kHz: 0.7`, or a commented field, into a new record

**Found by** the tester of the last merge fixes.

**How it showed.** Such a field landed in the other side's record. Two values of `4-20 mA` also stayed.

**Cause.** A line that starts with a digit counted as an entry of a log, and a comment as a title.

**Fix.** A comment above a field is skipped unless the other insertion has one. Reading quantities as names caused [YN3](bug-YN3-date-read-as-a-field.md), and was undone.
Those cases stay open under WM10 and WM3, and the tester's script fails.

**Test.** `TestUnionKeepsAnAppendedFieldInItsRecord` fails without the fix. `TestKnownIssueFieldThatStartsWithANumberMoves` and `TestKnownIssueUnspacedQuantityIsKeptTwice` are expected failures.

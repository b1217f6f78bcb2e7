# MR12: appended records conflict if prose precedes their first field

**Found by** a tester of merges, as a lead.

**How it showed.** Both sides appended records of `Run N started`, `gain:` and `result:`. 754 of 1,000 generated merges conflicted.

**Cause.** Each `gain:` was taken for the start of a record, so the next title seemed to move into the other side's record.

**Fix.** If each first field has a distinct title above it (`findRecordTitles`), a result also passes if its counts are right with the titles as headings.

**Test.** `TestUnionMergesAppendsThatResembleFieldsOrHeadings` fails without the fix. None of the 1,000 merges conflicts.

**Cost.** One more pass over such a text.

# UL8: under `union`, an edit lands in another record

**Found by** the second tester of the clients.

**How it showed.** In records that start with `Run 3 started`, `# Run 3` or `[[run]]`, one side corrected a record and deleted the next. The
other side's edit of the deleted record replaced that correction. 0.3 does the same.

**Cause.** The shortest diff matches a field with an equal one of another record. The check of the result knew only a few kinds of heading.

**Fix.** `checkRecords` infers the records from the base: they start at the earliest kind of line that never repeats and has common fields
below it. The count of each field, and of its name, must follow from the three versions within its record.

**Test.** `TestUnionKeepsTheIdentityOfRecordsInAnyFormat` knows the identity of each line, in four formats. Without the fix 73 of 12,000
merges were wrong, and with it none of 120,000. The script passes.

**Cost.** 89.0% of those merges are clean, instead of 89.5%.

**Tried first.** Refusing edits of repeated lines below an added or deleted unique line. That left 40 of the 73, and refused many merges of texts
without records, which `git merge-file` merges.

**Limit.** Records without a line of their own have no identity, as with the rows of KB6. The kind of line is inferred from the first 1,000.

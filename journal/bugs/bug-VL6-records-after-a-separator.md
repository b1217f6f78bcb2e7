# VL6: records that are appended after a blank line conflict

**Found by** the third tester of the clients.

**How it showed.** Under `union`, two labs each appended a blank line and a record. That conflicted, and 0.3 merges it. The fix of UL8 caused it.

**Cause.** The separator counted as a field of the record above it, which lacks it while it is the last.

**Fix.** If the base does not end with the separator, the fields may also be counted with it in the record below. The check of sections ignores
lines without a letter or digit at a section's end.

**Test.** `TestUnionMergesRecordsThatAreAppendedAfterASeparator` fails without the fix. The script passes.

**What failed.** Ignoring separators in the check of records let two overlapping deletions drop a blank line.

If the base has one record, and so no separator yet, the two insertions start with a common new line, which is a conflict.

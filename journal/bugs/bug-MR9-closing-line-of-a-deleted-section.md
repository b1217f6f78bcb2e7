# MR9: the closing line of a deleted section stays, and appended blocks conflict

**Found by** a review of the fix of [VL6](bug-VL6-records-after-a-separator.md), with the model of [UL8](bug-UL8-union-edit-in-another-record.md) in six more formats.

**How it showed.** Overlapping deletions of Markdown sections left one closing code fence. Blocks that end with `}` showed no wrong merge in 30,000.
But two appended blocks such as `c {` and `d {` conflicted, which 0.3 merges.

**Cause.** Every line without a letter or digit at a section's end counted as a separator. And where the blocks' names had no common word, their first
indented field was taken for the start of a record.

**Fix.** A line with a closing bracket or a quote is no separator. An indented line starts no record if an unindented line of text precedes the next of its kind.

**Test.** `TestUnionLeavesNoClosingLineOfADeletedSection` and `TestUnionMergesAppendedBlocksWithDistinctNames` fail without the fix.

An edit of a list item still conflicts with an edit of the lines that are nested in it, like the rename of a section, since the item may have been replaced.

# YM6: `union` conflicts if each side adds a block to a YAML mapping

**Found by** the tester of the last merge fixes.

**How it showed.** The sides added `pump:` and `valve:`, each with two fields. The merge exited 4.

**Cause.** The fix of XT8 ignored indentation, and took `valve:` for a field of the last block.

**Fix.** `repeatsRecord` ignores more indented lines, and accepts a name that precedes a whole record as its title.

**Test.** `TestUnionMergesAppendedRecordsThatStartWithAField` fails without the fix. The tester's script passes.

**Cost.** None.

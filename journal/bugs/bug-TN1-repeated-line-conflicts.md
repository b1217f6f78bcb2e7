# TN1: `union` merges of several labs conflict on edits of different sections

**Found by** the second tester of the merge fixes.

**How it showed.** 295 of 1,440 INI merges and 175 of 1,440 log merges conflicted, although each lab edited only its own section or records.

**Cause.** The check of TM3 identified a line by its text alone.

**Fix.** It identifies a line by its section and text, and ignores one that a version repeats there.

**Test.** `TestEditsOfDifferentSectionsAreNotEqualEdits` fails without the fix. The scripts of TN1, TM3 and TM9 pass.

**Cost.** That left TM3 for a repeated line, which TV2 corrects.

**Replaced.** The check no longer identifies edits as described here, but compares two merge orders ([TX1](bug-TX1-equal-edit-with-another-count.md)), and the test still applies.

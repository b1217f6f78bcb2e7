# WM1: a row with the key's title in another column conflicts as a header

**Found by** the tester of the fifth merge fixes.

**How it showed.** Under `key = "sample"`, the new row `s3,sample,3` conflicted with any other.

**Cause.** The fix of WL4 took that title in any cell for proof of a header.

**Fix.** The title must be in the key's column, or beside another title, or in a line of another length without digits.

**Test.** `TestEditsThatResembleAmbiguousOnesMerge` fails without the fix.

**Cost.** A header of the same length, with the key elsewhere and only new titles, is a row.

# WM5: a commented-out row becomes data when the other side moves columns

**Found by** the tester of the fifth merge fixes.

**How it showed.** `#b,2,6` merged to `2,#b,6`, and a new `2,#f00` to `#f00,2`.

**Cause.** The fix of WL5 required a comment on both sides, and checked one direction.

**Fix.** `checkCommentMarker` refuses either change, unless a side has moved such a cell of the base as data.

**Test.** `TestEditsThatChangeTheMeaningOfARowConflict` fails without the fix.

**Cost.** The first such cell of a table conflicts with a move of its column to or from the first.

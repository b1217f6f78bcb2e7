# XM1: `union` moves a field between items that start with equal lines

**Found by** the tester of the sixth merge fixes.

**How it showed.** Each item of a YAML list started with `- type: pt100`. One side's new field of the last item landed in the other side's new item.

**Cause.** The fix of WM10 skipped each parent whose text repeats.

**Fix.** Equal siblings are identified by as many of their next lines as tell them apart (`raiseKeyLengths`).

**Test.** The cases "equal items" and "equal tables" of `TestUnionMovesNoFieldIntoANewRecord` fail without the fix. In generated merges of such lists, wrong results fell from 61 to 0.

**Cost.** An edit of one of those lines conflicts with any other edit of that item. Only the first 32 lines count.

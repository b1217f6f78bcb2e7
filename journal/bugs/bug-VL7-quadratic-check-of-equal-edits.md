# VL7 and UM2: the check of equal edits is quadratic in the heads

**Found by** the third tester of the clients, and under `union` by the tester of the second merge fixes.

**How it showed.** 100 labs edited one table of 2,000 rows daily, and half of them had pulled main. The daily merge took 43 s, against 0.4 s in 0.3.
The fixes of [TX1](bug-TX1-equal-edit-with-another-count.md) and [MR3](bug-MR3-revert-undoes-an-equal-move.md) caused it.

**Cause.** A lab that edits its own cell again replaces yesterday's edit, which the step of a lab that has pulled main brings in. Each such head
was then merged three times with every earlier head. Under `union`, so was each head whose records earlier merges had reordered.

**Fix.** A head is compared only with the first head, and with the earlier ones whose own change is not all in the result and has the same field, row
key or line (`ListReplacements`). A step counts as moving lines only if one of its commits deletes a line. Each commit is compared with its parent once.

**Test.** `TestWorkOfADailyMergeIsLinearInTheHeads` counts allocations, and fails without the fix. `TestFieldsOfAValueMergeLikeSeparateKeys` finds no
lost edit in 1,500 histories. The testers' scripts were not rerun, since they no longer exist.

**Cost.** Heads with different bases still take several times the work of heads with one base: 5 to 8 times in that test. With the real program, on a
loaded machine, 100 labs took 1.5 and 2.8 s on two days, and 600 labs 17 and 16 s, against 0.5 and 2.7 s at most in 0.3, with the same hashes. Pairs remain where many heads
replace each other's edits of one row, or each commits a move of lines.

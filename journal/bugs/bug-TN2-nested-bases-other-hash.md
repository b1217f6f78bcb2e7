# TN2: TM4 remains: a criss-cross merge has another hash than 0.3

**Found by** the second tester of the merge fixes.

**How it showed.** 4 of 600 merges of 3,000 keys with two values differed from 0.3. One history of 5 writes and 15 merges always lost its
last write.

**Cause.** The check of TM4 compared a fold with a prediction from which that fold was computed. Both levels were regular, and the
order-dependent merge was deeper.

**Fix.** The shortcut applies only if no value recurs in the writes of the two levels. A key with few values is then folded as in 0.3, and
its recursion ends where the bases agree.

**Test.** `TestLastWriteOfAKeyWithTwoValuesSurvivesRegularBases` fails without the fix. The scripts of TN2 and TM4 pass.

**Cost.** A key that one lab toggles every day is folded at every level, as in GR1.

**Still not proved.** A value that recurs at a distance of three or more writes, after equal writes and a revert, can in principle differ.
Only a check of the key's whole history would prove that its writes form one sequence.

With `-two-value-histories 600` and `-values 3` or `-values 4`, none of 16,632 merges each differed. TV1 is the cost of this fix.

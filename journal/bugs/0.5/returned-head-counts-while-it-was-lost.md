# A returned head counted for the dates at which it was lost

- **Found by** the review of the fix of [YR6](copy-gives-a-lost-head-for-a-date.md), which had left it open.
- **How it showed.** A restore of both servers lost a push that the offsite copy had. A routine copy ran, and the operator then returned that push. From the admission to that copy, `BRANCH@{DATE}` gave the returned head, although readers had got its parent.
- **Cause.** The returned move kept its first time. The loss of the restore ends at the admission, and that of the return begins at the last copy.
- **Fix.** A return raises the latest time of the last move of each entry to now, and that of a move which an earlier restore follows. Every reader refuses a date inside a move's interval, also one of release 0.5, which blames the clocks.
- **Cost.** An entry holds about 60 moves, so a longer return refuses one in 60 of the intervals between them. After an earlier restore, the branch has no dates until its next push, as on the copy. Other branches are as before.
- **Test.** `TestReturnRefusesTheDatesAtWhichItsHeadWasLost`, `TestReturnKeepsTheDatesOutsideOfEachLoss`, `TestInterruptedReturnRefusesTheDatesOfItsLastEntry`.

| option | result |
|---|---|
| a gap in the record, by *previous* | it covers the time before the returned move, and the wrong answers are after it |
| a further move to the same head, with the time of the return | readers skip a next move with an equal head, so release 0.5 would still answer |
| extend every returned move | a return after backups that precede a move would refuse months of right dates |
| extend only the last move of a window | built first. A kill between two entries, and then a push, leaves an unextended head |
| extend on every destination that the source copies | built first. A rebuild then refused dates if the arguments had once been swapped |

# H1: a delayed push is dated too early

**Found by** the tester of histories.

**How it showed.** A link stalled for 14 s during the append. `main@{DATE}` gave the new head for a time at which `ls-remote` had shown the
old one.

**Cause.** An entry is dated before it is sent, and disorder of up to 600 s was trusted.

**Fix.** The writer appends a delay marker if the read-back comes more than 2 s after the entry's time. An entry behind one with a later
server time is dated by its neighbours. Dates in between exit 2.

**Test.** `TestDelayedEntryGivesNoWrongHead` fails on 0.3, with and without another push. The script passes.

**Cost.** One more append for each entry that takes over 2 s.

**Rejected.** Distrusting both entries of any disorder above 2 s made an hour around them ambiguous.

**Not possible.** If the writer is killed or runs 0.3, and no other entry overtakes it, the record equals that of a prompt push.

**Left.** Healing does not copy the marker, so a healed server that is read alone gives the early time.

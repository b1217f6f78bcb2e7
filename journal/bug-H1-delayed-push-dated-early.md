# H1: a delayed push is dated too early (partly open)

**Found by** the tester of histories.

**How it showed.** A link stalled for 14 s during the append. `main@{DATE}` gave the new head for a time at which `ls-remote` had shown the
old one.

**Cause.** An entry is dated before it is sent, and disorder of up to 600 s was trusted.

**Fix.** The writer appends a delay marker if the read-back comes more than 2 s after the entry's time. An entry behind one with a later
server time is dated by its neighbours. Dates in between exit 2.

**Test.** `TestDelayedEntryGivesNoWrongHead` fails on 0.3, with and without another push. The script passes.

**Cost.** One more append for each entry that takes over 2 s.

**Rejected.** Distrusting both entries of any disorder above 2 s made an hour around them ambiguous.

**Still open.** Two cases give the early time. Each has an expected failure.

- The writer is killed or runs 0.3, and no other entry overtakes it (`TestKnownIssueDelayOfAKilledPushGivesAWrongHead`). The record equals
  that of a prompt push, but exit 2 is right for both. A fix is thus possible, and costly: each writer would confirm its entry with one more
  append, and an unconfirmed entry, such as every one of an earlier release, would make the dates up to the next entry ambiguous. It was not built.
- Healing does not copy the marker, and the healed server is read alone (`TestKnownIssueHealedServerLosesTheDelayOfAPush`). Healing could
  copy it. That was not attempted.

# H1: a delayed push is dated too early (a limit for long delays of earlier releases)

**Found by** the tester of histories.

**How it showed.** A link stalled for 14 s during the append. `main@{DATE}` gave the new head for a time at which `ls-remote` had shown the
old one.

**Cause.** An entry is dated before it is sent, and disorder of up to 600 s was trusted.

**Fix.** The writer appends a delay marker if the read-back comes more than 2 s after the entry's time. An entry behind one with a later
server time is dated by its neighbours. Dates in between exit 2.

**Test.** `TestDelayedEntryGivesNoWrongHead` fails on 0.3, with and without another push. The script passes.

**Cost.** One more append for each entry that takes over 2 s.

**Rejected.** Distrusting both entries of any disorder above 2 s made an hour around them ambiguous.

**Second fix.** A killed writer appends no marker. So a push's token now announces a receipt, which it appends last. An entry without a prompt receipt is in transit
until a later entry states it as durable, or has such a receipt itself. The delay marker is one such entry. A replayed entry stores that interval.
`TestDelayOfAKilledPushGivesNoWrongHead` and `TestHealedServerKeepsTheDelayOfAPush` were the expected failures.

**Cost.** One append of 38 bytes on each server: one more fsync on the second, and one more round trip on a single server. After a push that is killed in its last
round trips, dates exit 2 until the next push.

**Changed fault tests.** `TestFsyncCountOfAPushOverOpenSSH` and `TestRoundTripCounts` expect that append on the second server. No limit on round trips changed.
`TestLostReplyOnALinkThatStaysDownIsUnknown` loses the reply to each append in turn; for the new one, which follows the verdict, it expects `saved`.
The mutation "trust the refs of an earlier epoch" was caught by only 2 of 500 report schedules before, and by none of 1,000 once the new append had shifted them.
It now runs on `runRestoreReportSchedule`, which always builds its situation. The report schedules themselves are unchanged.

**Third fix, in the upgrade.** An entry of release 0.1 to 0.3 has the same bytes whether it was prompt or delayed, so this was first taken for a choice between wrong heads and
no dates. But those releases date the second server's entry after the first one's read-back, and quote its position there. That bounds the arrival exactly, so a prompt push to a pair
loses no date. Any other such entry is in transit until a later one quotes it, and for at most 10 minutes: the disorder up to which 0.4 assumed a delay.
The 120 remotes of `TestUpgradeKeepsTheDatesAndTheReflogOfRelease04` keep every right answer.

**Changed fault tests.** `TestEntriesWithoutReceiptsKeepTheirDates` required a head 7 s after an entry on a single server, which is the bug. `TestEntryWithoutAReceiptIsDatedByItsLatestArrival`
replaces it, and requires that answer on a pair. The expected failure now has a delay of 20 minutes instead of 14 s.

**The limit.** On one server, a lab pushes each day at noon. In the first history the entry lands at once. In the second the machine is suspended between dating and sending it, and it lands
at 23:00. The records are equal, and so are the file times once a later push has followed. A refusal for both covers every date up to the next push, which is every date of that history.
A repair of release 0.4 likewise copies a prompt entry of its own and a delayed one of 0.3 with the same bytes, which matters once the original is lost.

**Independent check (model-labelled).** The argument holds where one entry is all that exists. Release 0.3 writes nothing with a time after its entry but the deletion of a lock, and a file time is no upper bound anyway.
It did not cover two cases that the code also cut off at 10 minutes, and both gave a wrong head:

- On a pair, the second entry showed a delay of 20 minutes. It now counts, however late it is.
- On a pair that had lost nothing, a push had reached one server. Refusing until the next push to any branch costs only the dates of an outage.

The 10 minutes remain for a single server, a survivor, and the pushes before a pair's last loss, whose second entries may be gone.

The changed tests were right as far as they went: the old one required the wrong answer, and 14 s is now refused. But the case `partial` required an answer after 600 s, which was the second bug, and it now requires a refusal.
The 120 remotes are no evidence for this rule: they give the same answers without any cutoff.

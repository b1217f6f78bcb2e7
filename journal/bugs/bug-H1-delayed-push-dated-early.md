# H1: a delayed push is dated too early (open for the entries of earlier releases)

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

**Still open.** An entry of an earlier release has the same bytes whether it was prompt or delayed, and announces no receipt
(`TestKnownIssueDelayOfAnEarlierReleaseGivesAWrongHead`). The prompt one needs its head as the answer, since dates in stored histories must keep working,
and the delayed one needs the previous head or exit 2. Healing by an earlier release also drops the interval.

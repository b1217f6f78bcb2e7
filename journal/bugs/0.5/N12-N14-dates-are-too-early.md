# N12, N14: a date gave a head too early

**Found by** the simulation, and listed by the independent check of 9dcd9345.

## N12, fixed

- **How it showed.** With a client that was 1.99 s slow, a date gave a head up to 3 s before a server had it.
- **Cause.** Three roundings added up: SFTP's file time, the stored latest time, and the last second of an interval, in which a date is answered. The latest time ignored the first.
- **Fix.** It includes the resolution of the file time. No request or byte is added.
- **Cost.** Over SFTP, the interval of a push can end a second later, so one more second of dates is refused after a push that took over a second. Entries of release 0.5 keep their error.
- **Tests.** `TestRoundingGivesNoHeadOverTwoSecondsEarly`. The simulation's checker now allows 2 s instead of 3 s, and found no wrong date in 1,500 schedules from seed 9800111000000.

## N14, open

A right author, a server that is 5 minutes slow and a later command that is as slow leave the same bytes as a fast author, a right server and a right later command, 5 minutes earlier.
Once the wrong clocks are corrected, a reader sees no difference. So the only fix refuses both.

I built that: `Move.BoundTime` ignored a bound below the author's clock. N14's test then passed, and four tests of a single wrong clock failed: `TestNeighboringEntriesCorrectAWrongClock`,
`TestSlowReplyDoesNotDateThePushOfAWrongClockTooEarly`, `TestPushesOfOtherLabsCorrectAWrongClockOnItsOwnBranch` and `TestReaderRefutesAFastClockWithoutMaintenance`.
A lab whose clock is an hour ahead, and which pushes hourly, would have no date at all, for good. N14 needs two clocks with the same error, and three on a pair of which both servers answer. The change was not kept.

**The argument as a test.** `TestTwoWrongClocksLeaveTheFilesOfOneWrongClock` runs both histories, for slow and for fast clocks. Every file of the server has the same bytes and the same time, although the push is 5 or 9 minutes apart.
I also considered refuting an author only if its previous push had the same lead. That fails as soon as the server is slow during two pushes. Refusing both histories would let one lab that is an hour ahead
make every date of a shared branch ambiguous, since each of its pushes would span that hour.

## Second reading of the argument

**It stays open.** The argument holds where the files know only three clocks: the author's, the server's and the later command's. The test has only that case, on one server.
In a fleet they know more. The date is also wrong if five or ten labs with right clocks push just before or after the author, or if one runs `maintain` then (`TestKnownIssueTwoSlowClocksRefuteTheRightClocksOfManyLabs`).
The other history would need eleven clocks with one error, and refusing both of those prevents no ordinary use.

The fix to try: before a command refutes an author, it reads the moves of a few other labs from the same time, which the feeds name. If their clocks had the same lead over the server, it stores no bound, and those dates are refused.
A single wrong lab is still refuted, which the four tests above need. The remainder, in which no other lab has pushed, would then be a limit.

# N12, N14: a date gave a head too early

**Found by** the simulation, and listed by the independent check of 9dcd9345.

## N12, fixed

- **How it showed.** With a client that was 1.99 s slow, a date gave a head up to 3 s before a server had it.
- **Cause.** Three roundings added up: SFTP's file time, the stored latest time, and the last second of an interval, in which a date is answered. The latest time ignored the first.
- **Fix.** It includes the resolution of the file time. No request or byte is added.
- **Cost.** Over SFTP, the interval of a push can end a second later, so one more second of dates is refused after a push that took over a second. Entries of release 0.5 keep their error.
- **Tests.** `TestRoundingGivesNoHeadOverTwoSecondsEarly`. The simulation's checker now allows 2 s instead of 3 s, and found no wrong date in 1,500 schedules from seed 9800111000000.

## N14, partly fixed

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
In a fleet they know more. The date is also wrong if five or ten labs with right clocks push just before or after the author, or if one runs `maintain` then (now `TestTwoSlowClocksDoNotRefuteTheRightClocksOfManyLabs`).
The other history would need eleven clocks with one error, and refusing both of those prevents no ordinary use.

The fix to try: before a command refutes an author, it reads the moves of a few other labs from the same time, which the feeds name. If their clocks had the same lead over the server, it stores no bound, and those dates are refused.
A single wrong lab is still refuted, which the four tests above need. The remainder, in which no other lab has pushed, would then be a limit.

## Other labs confirm a clock

**Fix.** Before a reader, maintenance or a slow client's push refutes a clock, it reads the newest moves of up to four other labs, which the last 32 witnesses name. If two had the same lead over the server, the interval stays wide, and its dates are refused.
A repeat and a catch-up no longer refute a clock at all, so that the rule is in `FindLatestTime` and `SettleClocks` alone. No format changes.

| choice | why |
|---|---|
| witnesses, not feeds | one file orders the pushes of all refs, and feeds have no common order |
| two of four, not any one | three clocks then stand against two. Two labs with one error, as from a wrong time zone, keep their dates |
| a lab is a host and a pack | several users or clones of one wrong machine must not confirm each other. Labs whose `BKV_AUTHOR` has one mail domain count as one, and gain nothing |

Two first versions failed the new tests:

- It read as many entries of a record as that had witnesses. A killed push and its repeat used them up, on a shared branch. It now reads back to the oldest witnessed position.
- It compared only leads. After a server's clock is set back, a lab that pushes often refutes it by its own previous move, and stores no lead. Such labs counted against the author, whose clock they have. An exact time that is still to come now confirms it.

**Cost,** in read requests on a pair with 40 other labs, before and after:

| command | right clock | an hour ahead | an hour behind |
|---|---|---|---|
| the lab's push, a day after its last | 40, 40 | 42, 42 | 44, 52 |
| a date a minute after its next push, before maintenance | 14, 14 | 15, 35 | 14, 14 |

The added reads follow each other. Maintenance makes them too, for each move that it refutes. If three labs have one error, and two of them were among the last four to push, the dates within that error are refused.

**Tests.** `confirmed_clock_test.go` in `reflog` has a reader, maintenance, a repeat and a fast push, on one server and on two, with shared and separate branches: 16 cases that fail without the fix.
In 16 more, a wrong lab that nobody confirms leaves every date of a shared branch usable.
With one wrong clock, 600 schedules from seed 9800222000000 refuse 3,348 dates before and after the change, and answer about 11,840 rightly.

**What remains.**

- Fewer than two other labs confirm the clock. With none, that is the twin above.
- The wrong lab pushes to the same branch, so that its move refutes the author (`TestKnownIssueNextPushOfASlowLabRefutesAClockThatOtherLabsConfirm`). A reader may come years later, and no index leads from a move to the witnesses of its time.
  That lab's own push is misdated too, as it always is when a lab and a server agree. To notice that, every push would have to read other labs' records.
  An attempt let the reader ask the newest witnesses before the next move refutes a clock. The test's date was then refused, but only until four labs had pushed to the corrected server, after which it gave the wrong head again.
  A date 20 minutes later gave the slow lab's head at once, 30 minutes before its push. So the attempt would have passed the test and kept the bug, and was not kept.
- Maintenance of release 0.5 still refutes without asking.

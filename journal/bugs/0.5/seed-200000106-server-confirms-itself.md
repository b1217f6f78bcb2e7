# The time of a fast server confirmed itself through a slow lab's push

**Found by** the simulation, seed 200000106 at 0ae622d0.

**How it showed.** The only server was 47 s fast. A lab that was two hours slow pushed, and two labs with right clocks followed, 8 and 52 s later.
Both pushes got the server's time as an exact one, so a date 9 s after the last gave the head before it. That is not N14 as it was worded: the two wrong clocks differ in sign, and the server's error is below a minute.

**Cause.** The previous move refuted the slow lab, which left the server's time as the exact time of its push. That push had read no right clock, which is a documented limit.
But its time then refuted the next lab's right clock, and that push's time the next one. The error lasted as long as the server was fast and the branch was busy.
`SettleClocks` already knew that such a time cannot confirm the server. `boundTime` did not.

**Fix.** The time of a move whose own clock was refuted refutes only a client that is as far behind the server, to within a tenth. So one slow lab keeps exact dates on its own branch.

**Cost.** If a less slow lab pushes directly after a slow one, the dates between the two pushes are refused. A right lab and a fast server leave the same bytes. No request is added for a right clock beside a right server.

**Not kept.** Starting a new run of times at the right lab's push would also refuse the dates within the slow lab's error. But each such pair of slow labs would add a run, which every later search of a date reads.

**What remains,** as part of N14: those dates, and a push within 2 s of the slow lab's. Its interval starts at the previous time, and so counts as exact (`TestKnownIssuePromptPushPassesOnTheTimeOfAFastServer`).

**Tests.** `TestTimeOfAFastServerDoesNotRefuteARightClock` fails without the fix. `TestRefutedClockStaysRefutedByItsOwnPushes` and `TestSecondSlowLabCostsOnlyTheDatesSinceThePreviousPush` bound the cost.

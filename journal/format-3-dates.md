# Dates, the reflog and exclusions on format 3

## Problem

A date must give the right head or a refusal, from one ref's record, and so without the other refs' entries by which format 2 judged a clock.
The simulation and the [ported tests](ported-tests/dates.md) found these wrong heads:

| fault | cause | now |
|---|---|---|
| Two servers are stopped, or equally wrong | They outvoted the client | A time is exact only if the client agrees with a server |
| A slow client repeats its killed push, after the server's clock has stepped back | The repeat's receipt had no right clock, and bounded the move | Only two agreeing clocks bound another command's move |
| A date among pushes that both servers have lost | The loss was placed by its time, which the operator's or a pusher's clock can shift | It is placed by the order of moves |
| A lab pushes through alternating outages, or after the loss of its partial push | The second record had consecutive sequences | A push skips the sequences that its clone has seen |
| A client is 3 s slow | Rounded file times made it agree, and its own time was rounded down too | The time moves three quarters of the way to the server's |
| Two pushes whose intervals overlap | The list of candidates still took a lower bound for an upper one | It does not |

## Options for clocks

| option | outcome |
|---|---|
| Two of three clocks decide (before) | Exact for every wrong client, and wrong if the servers share a fault. Release 0.4 refuses there |
| The same, with a test for stopped clocks | Leaves servers that share a wrong time source |
| Servers outvote after a recent agreement with another client | Wrong for two virtual machines that resume after a pause. Not built |
| A time in each witness, as a timeline of all refs | Closest to 0.4, but lost with a disk. Not built |
| Span all clocks, and let stored facts refute one (chosen) | [The rules](../docs/format/remote.md#dates). One byte in each move |

The cost is refusals. A lab whose clock is ahead has an interval until the next push to its branch or the next maintenance step, and so has a killed push.
In format 2, any later push ended it. A clock that is slow by less than a minute keeps its interval.

Wrong guesses, both found by the simulation within minutes:

- That any move's lower bound refutes a slower clock. If the client and the server of that move were both ahead, it refuted a right clock on another branch. Only an exact time does now.
- That maintenance may bound a move whenever its clock agrees with a server's. It dated a push 8 s too early. It now needs a prompt reply, and never contradicts the server time that the author has read.

## A second move to the same head

Seed 9000000300122 was filed as a slow client after a loss. The trace showed a right client and a server that was 70 s slow, and the loss only made that client send one head three times.
The reader merged those moves, and passed the receipt of the second to `BoundTime` of the third. That time preceded the third's clock reading, so it "refuted" the right clock, and left the server's.
The same happened between two servers without any loss, after two partial pushes of one commit. Now only the same push refutes its own clock. Another move to that head just lowers the bound.

## Killed pushes and fast clocks

What the manual of release 0.4 promised:

| case | promise |
|---|---|
| a killed push and a fetch | None. Only a push that exited 0 is seen by every later fetch, and an interrupted one "can still complete later" |
| a killed push and a date | A refusal until the next push to the remote |
| a fast clock and a date | A refusal between the two clocks' times, which later pushes "usually" avoid |

Format 3 refused until the next sweep of the records, half an hour with 3,000 branches, and that sweep's receipt made the refusal permanent.

| option | outcome |
|---|---|
| The note before the entry | Not built. Each of five readers of the feeds would have to keep a ref open until its window closes, and a note gives no upper bound |
| A second, early note | Not built. It doubles the feeds, for a behaviour that was never promised |
| The reader's own read | It refutes a fast clock until that clock's time has passed. It bounds no past date |
| The record's file time | Built (9738eb4a), and removed by [the check](#independent-check): it can precede the arrival |
| A stat before each barrier | Built, and dropped: over SFTP it moves the append to a path that also syncs directories. That append already returns the file time from before its write |
| A receipt for a fast clock in each step (chosen) | The step has read the noted records anyway |

## Independent check

The checker wrote none of the above, and its verdicts are model-labelled. The schedules had constant client clocks with errors of up to a day, and server clocks that were never corrected.
So an error was almost never as long as a delay. `runClockSchedule` has one wrong clock whose steps are drawn from the delays, and exempts no date. 36 of its first 600 seeds gave a wrong head.

| fault | cause | now |
|---|---|---|
| A killed push, with a hung disk or a server clock that was slow and has been corrected | The file time was taken for the arrival. Linux sets it before it copies the data | No file time bounds a move. Both histories have the bytes and times of a prompt entry, so no further condition could tell them apart |
| A slow or fast client, and a reply that is as late | The wide reading "agreed" with the client, whose time was then exact. This needs no kill, and is older than the file time | Only a prompt reply makes a time exact. A slow one is spanned |
| The client's clock is set during a push | A reading from before the step still confirmed it, at least the other server's | A reading also has the monotonic time. A step forward looks like a suspension, so the bounds allow both |
| A fast client, and two bounds by other commands | The lead was subtracted from a bound that had never included it. Found by reading | Every stored bound from the author's time on includes the lead. That also replaces the session's widest reading |

8,000 further seeds, with outages and concurrent syncs, had no failure. The check for a retired server reads the markers as release 0.4 does, and the gaps of a copy only add refusals; both were checked by reading.

The cost: after a killed push, the dates of its branch are refused for good up to the next push to it, or the maintenance that notices it. That is the next step on a pair, and the next sweep on a single server.

`TestDateAfterAKilledPushIsAnswered` and `TestNextPushKeepsTheTimeOfAKilledPush` required the answers that the file time had given. `TestDateAfterAKilledPushIsAnsweredFromTheNextMaintenance` and
`TestFileTimeDoesNotDateAKilledPush` replace them. The stricter `checkHeadAtDate` is right. The pipeline's earlier file time was faithful to SFTP, and has gone with its only use.

## The upgrade

The first conversion trusted only receipts, which releases before 0.4 do not write, and so refused most of their dates. It now has the rules of release 0.4, including the times of pack files.
The test compares it with that release's program on remotes that the seeded scenarios of `internal/timeline` have written. `TestWriteDateFixtures` there was the generator; `git log -S` finds it.

| remotes | dates | right in 0.4 | differences at the first run | at the end |
|---|---|---|---|---|
| 120, in the test | 1,624 | 816 | 19 dates, 22 reflogs | none |
| 120 held out; the three that failed are in the test | 1,625 | 719 | 16 dates, of which 15 wrong; 2 reflogs | none |
| 120 more, held out | | | 4 refusals in 2 remotes, no wrong head, no reflog | the same |

A difference is a right answer that changes, or a refusal that becomes wrong. The order of the reflog is not compared where 0.4 lists a move above its successor.
Every wrong head came from trusting the time of a repair's copy that had no server time. The price of equality is that an undetectable error of 0.4 stays:
a wrong clock of release 0.1 that neither the order nor a file time contradicts. [A delayed entry](bugs/bug-H1-delayed-push-dated-early.md) now gives a refusal.

## Costs

Bytes read from a pair, by a new clone. The records, notes and witnesses are synthetic, with uneven branches and heavy-tailed pauses. A date has the median and the maximum of 50.

| pushes | branches | a date | before | `reflog -n 10` |
|---|---|---|---|---|
| 200,000 | 1 | 36; 46 KB | 42; 60 KB | 37 KB |
| 1,000,000 | 1 | 36; 45 KB | 42; 82 KB | 37 KB |
| 200,000 | 600 | 26; 34 KB | | 49 KB |
| 1,000,000 | 600 | 28; 37 KB | | 36 KB |

- **A date:** the second server's search starts at the first one's result, so the two run in turn. The added round trips were not measured.
- **The reflog** listed every record, about 3 KB each in a new clone. Notes alone cannot end the search, since a catch-up or a sweep appends a new note for an old move.
  The note of an older witnessed push can. Reading the witnesses again at eight times the length cost 123 KB; steps of 24 cost 42 KB.
- **An exclusion** read each record down to the generation of the shared commits, and labs have similar generations. It now skips a ref whose head lacks those commits.
  With real pushes it reads 11 KB, both at 1,640 moves of 41 branches and at 200,734 moves of 601. After the replacement of a disk it reads 7 KB, as it stops at the heads that are already merged.
  A million moves were not measured.

Still growing: after any loss, an exclusion that finds shared commits or must refuse, and `revert A..B`, read all records. A reflog of a glob, or with recent pushes in few feeds, lists the records in a new clone.

# The simulation of a large remote

## The problem

Release 0.5 passed its simulation, and stalled on the user's data. A large remote runs other code: a step ends before its work does, a check reads a sample or a stored digest, and a copy needs a lease.
The thresholds were constants, and no schedule made enough pushes to exceed one.

## Options

| option | result |
|---|---|
| Schedules with thousands of pushes | Not tried. The thresholds reach tens of thousands of moves and gigabytes, and the rare faults need tens of thousands of schedules. |
| One fixed set of low thresholds | It never runs the defaults, or a mixture such as a sampled status beside a complete step. |
| **Each seed draws each field of `backend.Sizes`** | Chosen. [docs/simulation.md](../docs/simulation.md#a-schedule) has the shares. A test fails for a field without low values, so a new threshold cannot stay out. |

The checks also had gaps that hid stalls. A command could fail with any error after any fault, and a `verify` during the recovery showed the steps what to heal. A command's failure now needs a cause,
one new clone's steps must heal half of the pairs unaided, and no process may send over 150,000 requests. The new kind 9900000000000 loses a push whose author stays offline. It fails on the code before the [marks](marks.md).

## Wrong guesses

- **The thresholds are not independent.** With steps of 100 ms and the real pause of the scrub, the next pass was always due, and a series of steps never ended. The scrub's rate had to become a threshold too.
- **50,000 requests were too few** for a correct return to service in windows of one move.
- **Short steps make time matter.** The recovery's 255 steps can all find the lease taken, and end within 8 simulated seconds, while another clone's series is healing. That failed one seed of CI,
  and seed 9000105000565. The recovery now waits for that series.
- **The first check of failures was too strict.** A tag needs both servers, a split refuses a push, and two overlapping collections free the same objects. Each is documented behaviour, and each is now an exemption.

## The runs

`internal/sim/run_all_kinds.sh` ran each on a busy shared machine, while the fixes were landing. Every run has new seeds, since a seed replays only at one commit.

| commit | offset | schedules | failed |
|---|---|---|---|
| b831b48d | 102000000 | 5,000 | 3 |
| 89610422 | 103000000 | 5,000 | 8 |
| 5ca71be6 | 104000000 | 5,000 | 3 |
| 266d8c6a | 105000000 | 8,000 | 2 |
| b47c4f47 | 106000000 | 4,800, before the kinds from 9000000000000 on were complete | 3 |
| be943415 | 107000000 and 107100000 | 1,995 | 3 |
| bd15237e | 107200000 | 1,500 | 0 |
| 0a59956a | 107300000 | 930, without the kinds from 7000000000000 to 8500000000000 | 1 |
| 73016a06 | 107400000 | 1,500 | 0 |
| 2b4cd3e2 | 120000000 | 10,000 | 0 |
| 5ed0991e | 107500000 | 600, of the kinds from 9000000000000 on | 0 |

None of the failures showed the loss of a saved commit. The product's bugs among them have files `seed-*.md` in [bugs/0.5/](bugs/0.5/).

## What remains

- **Seed 9000103000352** was the rest of N50, which [remains](bugs/0.5/N50-lazy-commit-on-a-collected-head.md) for a lazy clone whose barrier fails.
- **Seed 7000106001005** of b47c4f47 breaks I5 for [an old, unsaved move](bugs/0.5/seed-7000106001005-old-unsaved-move.md), which a bounded return leaves to the scrub.
- **Seed 107000132** of be943415 dates a push 550 s late. The servers' clocks are fast, and the newest witness is from a lab whose clock is fast too, so it refutes the author's right clock.
  That mirrors N14. An author with a slow clock would leave the same bytes. It has no fix, and `TestKnownIssueTwoFastClocksRefuteTheRightClockOfAnAuthor` shows it.
- **Seed 9000104000189** ends with a `status` that is not saved after a successful sync. That is [a finding of an unreached slice](bugs/0.5/seed-9000104000189-finding-of-an-unreached-slice.md).
- Random schedules rarely split an append behind its marker: a mutant that checked only the marker passed 400 of them. `TestAppendDoesNotCountIfACopiedCloneWritesBehindItsMarker` covers that.
- The model of a failed fsync is not that of Linux, which marks the pages clean. No check requires that a refused push had a reason (P20). The snapshot check still skips one audit of repairs, whose
  main case the lost-push kind covers.

# Failing seeds of format 3, and a review of the changed checks

## Method

A seed replays only at its commit, so a passing seed on a later commit proves nothing. Each fix was applied to the tree that had failed, or got a
directed test that was seen to fail without it. A replay counts only if its trace first differs where the fix acts.
The trace now has a line for each sent slice, with its links and objects. That explained most closure failures at once.

## Fixed

| fault | cause | evidence |
|---|---|---|
| **Promise 1.** `remote gc` deleted a slice of a saved push | After a new collection count, a push copied the closure of a move that had vanished from both servers. A copy keeps the names that the collection had listed | directed test |
| **Promise 1.** A sync was saved without parts that its offer reaches | The author checked the uploads whose head is its ancestor. An offer also links to an upload for an earlier commit. The author now checks what its own push would | directed test |
| **Promise 2.** A move lacked its closure | A discarded upload's resent commits went to the first ref of the push, and the ref that had them then named that slice | directed test; 4 seeds |
| **Promise 2.** A clone missed an object while `verify` passed | The indexer took a scan of the records for a corrupt table, and kept that after the slice was restored | directed test |
| **Promise 3.** A plain `repair` moved a branch back | Every closure check judged every head again. After the third regression here the contract became: only an acceptance moves a branch back | directed test |
| A member returned to service without a pack | A step reused the finished hash of an earlier one, and skipped the listings | directed test |
| A stale member with a diverged head never returned to service | The comparison of the heads read their base only from that member | directed test |
| A partial push stayed on one server | A step passed a killed healer's unsynced copy, which a power loss then removed | directed test |
| A salvage's move linked to a lost slice | The check and the new move read `absent` at different times | directed test |
| A `recovered/` branch lacked its root, and a second salvage moved it back | The salvage had rebuilt the lost node, but had cached its absence | directed test |
| A tracked head behind a lost commit got a branch, on one server only | A healing move with the same head counted as one backwards | directed test |
| A lazy clone could not restore a lost head | Its side file lay in a range that reached slices cover | directed test |
| `remote status` took an intact server out of service | It expected the parts of a broken move | directed test |
| `verify` reported corruption without any damage | An index file listed a displaced slice | directed test |
| A date gave an older head | A time that only a fast server had given refuted a right client on another branch | directed test |
| A date gave a head before its push | A precise reading of a clock followed the slow one that had set the clock lead | directed test |
| The first push of a new clone took 6 s | It yielded to a leader that had been killed long before | directed test |
| `remote gc` reported an unreadable header | The only server with that slice had timed out | directed test |
| A push ended with the bare error of one server | The other was stalled, and had been skipped | directed test, in `push` |
| An admission panicked | A directory that only the other snapshot named took that server's vacancy | replay only |
| A reader of one URL flagged an intact server | A witness pointed at a receipt behind torn appends | directed test |
| A push that ran out of restarts reported corruption | `remote gc` had deleted an expired upload | directed test, in `push` |

Wrong guesses:

- That the missing object came from the read of a corrupt data file beside a side file. The warning of that read was unrelated.
- That a second salvage should simply keep the first one's heads. That would have hidden the missing root node.
- That a blocked return to service needed a new check of the member's heads. The seed passed with that, but only because one more write had shifted it.
- That the check I5 needed its exemption for a salvage. The fallback links had made it unnecessary, and no seed since has needed it.

## Review of the changed checks

The reviewer wrote none of them. The verdicts are model-labelled.

| change | verdict |
|---|---|
| An extra sync while a loss is unnoticed | Kept. With an intact server, the check that each server has every saved commit precedes it. Without one, format 2 exempts those commits too |
| I5 exempts a salvage's moves | **Restored.** |
| I5 exempts a move that needs an accepted loss, and counts the whole server behind a replaced slice | Kept. Format 2 had no auditor after a loss |
| An idle pack may stay locked if the file times never advance | Kept. Only one directed test stops that clock, and torn bytes must still be rolled back |
| A rollback may cut another slice at a lost slice's offset | Kept. An intact marker shows that those bytes are not its remains, and I2 still protects every reached slice |
| A corrupt `format` without a store directory is deleted | Kept. Format 2 did the same without `claims/` |
| The recovery admits a directory that the newest snapshot does not name | Kept. Admission is a documented change, and a second one fails the run |
| Fragments are reassembled | Kept. The auditor still compares every byte |
| Bit rot is healed because the recovery runs `verify` | Weaker: the scrub of format 2 ran within a schedule. `TestScrubAloneHealsBitRotInAnyPartOfASlice` now requires healing without `verify`. [scrub-period.md](scrub-period.md) has the schedules that require it |

Two checks were wrong, and their changes need a review of their own. A date need not show an entry that a power loss removed before its acknowledgement, if
the same push sent it again with a later time. The model of a salvage's commit accepts a value of the discarded commit that its parent has overwritten.

## Runs

Each cell has the new seeds and the failures. The third commit is one from before a rebase.

| commit | transient | failed fsyncs | losses | reports | last copy | corrupt record |
|---|---|---|---|---|---|---|
| 34d894f2 | | | 1,500: 0 | | | |
| 566dcf0c | 2,000: 3 | 1,000: 0 | | 1,000: 0 | 1,000: 3 | 600: 3 |
| cb77aff7 | | | 3,000: 7 | | 1,500: 3 | |
| cebd7956, the only protocol | 3,000: 1 | | 4,000: 6 | 2,000: 3 | 1,500: 3 | |
| b217c1a8 | 600: 0 | | 900: 0 | | 300: 0 | |

The failures that remain are in [known-issues.md](../docs/known-issues.md).

## Seeds of the open cases

docs/known-issues.md describes these. `go test ./internal/sim -run '^TestTrace$' -seed N -v` replays one at commit cebd7956.

| seed | case |
|---|---|
| 9000000300122 | a date gave a head too early; [fixed](format-3-dates.md#a-second-move-to-the-same-head) |
| 7000000300249; 7000000300914; 8000000301471 | maintenance does not heal an unsaved upload; a diverged partial push; a missing object. [Fixed](scrub-period.md#the-four-seeds), with the superseded entry |

Seeds 7000000000208 (a superseded entry) and 9000000000189 (a lazy fetch after `--accept-loss`) failed on a draft of the switch. [local-gc.md](local-gc.md) has the two of `gc`.

## Continuous run

New seeds of every kind ran on the newest commit, rebuilt about every 12 minutes. A replay is of the failing seed at its commit, with only the fix applied.

| seed | commit | failure | cause | evidence |
|---|---|---|---|---|
| 7000020000328 | 13e83d30 | Both members returned to service with an incomplete head | One had copied the list of replaced slices, and the other then lost the move to the substitute | directed test |
| 7000020000052 | 13e83d30 | An incomplete head got a move that looked complete | An unsettled salvage dropped the link to a listed slice | directed test |
| 8000020008057 | 992dbda3 | A server lacked a substitute | A paused salvage appended its move over another's, and linked to the older slice | directed test, replay |
| 7000020007080 | f18f60ff | A date gave a head too early | The latest time lacked a part of the lead that was later subtracted. [Fixed](format-3-dates.md#independent-check) before it was found | replay |
| 9000000000173 | 6a1d1609 | `--accept-loss` left a `recovered/` branch on one server | A salvage ran after the catch-up | replay |
| 7000020011016 | 992dbda3 | A push was refused | A salvage's move made a removed branch real again | directed test |
| 9000020013101 | c8f3573b | A push of a new branch was refused | Its base was the refused upload of a discarded commit | directed test, replay |
| 9500020015037 | c8f3573b | A date reported corruption | It compared a lost, unsaved head | directed test, replay |
| 7000020010304 | 992dbda3 | `remote gc` reported corruption | A zeroed reply hid a line of `absent` | directed test |
| 7000000000225 | 6a1d1609 | An admission refused its directory | A zeroed reply for `format` | directed test |
| 9700020003006, and three more | 13e83d30 | `gc` reported corruption | A power loss had removed a provisional head | directed test |
| 9700000000065 | 6a1d1609 | The same | Only the second server had lost such an entry | replay. A directed test passed without the fix |
| 7000020022049 | 1e345381 | No step restored a ref on one server | Zeros covered its entries, and left its size and confirmation | directed test, replay |
| 9700000000023 | 7bad97bd | A member returned to service with an unsynced side file | A hash had found the file of a killed writer | directed test |
| 8000020021071 | 1e345381 | An intact server was flagged | A clone had read an admission that a power loss removed. [Fixed](unconfirmed-heads.md#a-vanished-admission) | directed test |
| 9700020020124 | 1e345381 | An entry reached a collected slice | A restore in place brought back the base of an entry, and not its slice. [Readers now notice it](unconfirmed-heads.md#an-entry-without-its-slice) | directed test |
| 8000020001051; 5000000803013 | 13e83d30; d406409b | A sync ended with "context canceled" | A cancelled step was recorded as a failure of a server | replay. A directed test of the second passed without the fix |

For the first, the list cannot simply follow the moves: a catch-up needs it to copy the older moves that reach the replaced slice. Not copying it from a stale server would block an empty disk for good.
So two stale members that list a replaced slice get a closure check, which a bounded step leaves to `repair`.

Six checks were changed, and [reviewed independently](fault-test-review.md#the-checks-of-the-continuous-run).

| seed | check | change |
|---|---|---|
| 7000000500080 at 7e2e89d3 | I3 | Bit rot hit a side file, and the late append of that slice then landed without an fsync. Every read and scrub finds that copy, and a real kernel writes it back. It now counts after a minute |
| 20017052 at 94a25a1b | reflog, date | They required an unsynced entry that a power loss had removed, since a descendant had saved its push. Such an entry is now exempt |
| 9700020020011 at 1e345381 | gc | Bit rot had hit the marker of a slice, and the freed object's record was intact. Such a record now counts |
| 8000000000059 | report | A killed repair had restored the head without an fsync, minutes before `verify`. It now counts after a minute |
| 7000000000176 at 56ea1f5b | I9 | **Weaker.** A repair continued the pass of a killed one, and missed later bit rot. The check then ran two repairs in that state. The review restored it, and fixed the repair |
| 20017019 at 94a25a1b | date | Two clocks of the healer that dated a `recovered/` branch were wrong. The exemption had looked only at authors |

Each cell has the seeds and the failures. A seed is its kind's first plus an offset in the given range, of which each thousand used the first 50 to 400.

| commit | offsets | transient | failed fsyncs | losses | reports | restored | last copy | corrupt record | gc | clocks |
|---|---|---|---|---|---|---|---|---|---|---|
| 13e83d30 | 20000000 to 20005399 | 1,800: 0 | 900: 0 | 2,400: 2 | 1,200: 1 | 300: 0 | 1,200: 0 | 600: 0 | 900: 1 |  |
| f18f60ff | 20006000 to 20007399 | 600: 0 | 300: 0 | 800: 1 | 400: 0 | 100: 0 | 400: 0 | 200: 0 | 300: 0 |  |
| 992dbda3 | 20008000 to 20012399 | 1,500: 0 | 750: 0 | 2,000: 2 | 1,000: 1 | 250: 0 | 1,000: 0 | 500: 0 | 750: 3 | 1,500: 0 |
| c8f3573b | 20013000 to 20015399 | 900: 0 | 450: 0 | 1,200: 0 | 600: 0 | 150: 0 | 600: 1 | 300: 1 | 450: 0 | 900: 0 |
| 94a25a1b | 20016000 to 20018399 | 900: 2 | 450: 0 | 1,200: 0 | 600: 0 | 150: 0 | 600: 0 | 300: 0 | 450: 0 | 900: 0 |
| 1e345381 | 20019000 to 20024399 | 1,800: 0 | 900: 0 | 2,400: 1 | 1,200: 1 | 300: 0 | 1,200: 0 | 600: 0 | 900: 2 | 1,800: 0 |
| aabe050e | 20025000 to 20026399 | 600: 0 | 300: 0 | 800: 0 | 400: 0 | 100: 0 | 400: 0 | 200: 0 | 300: 0 | 600: 0 |
| CPU time of a schedule, at a load average of 50 to 200 | | 352 ms | 305 ms | 491 ms | 340 ms | 36 ms | 625 ms | 269 ms | 424 ms | 32 ms |


## Later runs

The same mix ran again: of 37 schedules, 8 have losses, 6 transient faults, 6 clocks, 4 reports, 4 a last copy, 3 gc, 3 failed fsyncs, 2 a corrupt record, and 1 a restore of every server.
A schedule took 0.36 to 0.41 s of CPU time, at a load of 35 to 120, so 200,000 take about 22 core-hours. Each cell has the seeds and the failures. The seeds of a cell are consecutive, from its kind's first plus the offset.

| commit | offset | transient | failed fsyncs | losses | reports | restored | last copy | corrupt record | gc | clocks |
|---|---|---|---|---|---|---|---|---|---|---|
| 736e0da6 | 30000000 | 1,200: 0 | 600: 0 | 1,600: 1 | 800: 0 | 200: 0 | 800: 0 | 400: 0 | 600: 0 | 1,200: 0 |
| 63f8c59a | 30010000 | 1,200: 0 | 600: 0 | 1,600: 3 | 800: 0 | 200: 0 | 800: 0 | 400: 0 | 600: 0 | 1,200: 0 |
| 697aeb6e | 30020000 | 1,200: 0 | 600: 0 | 1,600: 0 | 800: 0 | 200: 0 | 800: 0 | 400: 0 | 600: 0 | 1,200: 0 |
| 2ddb6579 | 30030000 | 600: 0 | 300: 0 | 800: 0 | 400: 0 | 100: 0 | 400: 0 | 200: 0 | 300: 1 | 600: 0 |
| 8e585670 | 30040000 | 600: 0 |  | 800: 0 | 400: 0 |  | 400: 0 |  |  |  |
| e656a860 | 30050000 | 600: 0 | 300: 0 | 800: 0 | 400: 0 | 100: 0 | 400: 0 | 200: 0 | 300: 0 | 600: 0 |
| 5b3e0398 | 30060000 | 600: 0 | 300: 0 | 800: 0 | 400: 0 | 100: 0 | 400: 0 | 200: 0 | 300: 0 | 600: 0 |

That is 5 failures in 35,500 schedules. The batch of 8e585670 was interrupted. One more failure was a seed of CI that a change had shifted.

| seed | commit | failure | cause | evidence |
|---|---|---|---|---|
| 7000030011428 | 63f8c59a | **Promise 1.** A sync exited 0, and one server lacked the slices of a parent commit | That server had lost them. The leader's own offer was a fast-forward, so nobody read their trailers | directed test |
| 7000030010569, 7000030011135 | 63f8c59a | A date gave a head up to 20 s early | Maintenance ran in a lab whose clock was as slow as the server's, and took the author's right clock for a fast one | directed test, replay |
| 7000030000390 | 736e0da6 | After bit rot, the only intact copy on a server was not durable | Its writer had failed before the fsync of the directory, and the scrub then counted it | directed test, replay |
| 9700030030112 | 2ddb6579 | Maintenance never returned a server to service | A second loss removed the slice of a merge that only the stale server had, after the check of its heads | directed test |
| 9700000000047 | a draft of 334ea467 | Maintenance exited 8 without a loss | The catalog was corrupt again directly after its rebuild | directed test |

**The dates are a stated limit, which is now narrower.** A fast author beside a right lab and server leaves the same bytes. Never refuting an author would refuse a whole day of dates after a clock that is a day ahead.
But a dispute of under a minute costs only the dates within it, and two small errors agree far more often than two large ones. So only a longer dispute is refuted. The check has no exemption for that.

**The scrub syncs a directory only where an intact copy follows a corrupt one.** A sync of the recent directories after each pass would add an fsync to most steps of a small remote. So one case remains, by reasoning: a corrupt side file is replaced under
its own name, its writer dies before the fsync, a pass reads it, and the power fails before the writeback. The bit rot is then back until the next pass.

A run of 100 restore schedules failed for lack of a saved status, which that kind never reaches. CI runs 30, and so had never required its coverage. That requirement is removed for this kind.

## The final run: promises

Commit 70bdbc10 ran 25,006 schedules. Three of its 7 failures name a promise, an invariant or a date. None has lost a commit or a value, and none is exempted from a check. Later batches found the other five. I9, the date and both cases of promise 1 are fixed.

| seed | failure | cause | evidence |
|---|---|---|---|
| 7000040002064 | **Promise 1.** A repeated push exited 0, and one server had no accepted entry of its head | Bit rot before that push began at offset 391 of the record, and hid the last entry at 876. The clone had cached that entry, and read only from the anchor of its own last append, at 1,262, which was intact | directed test, replay |
| 9000040000761 | I5: a slice is missing on a repaired server | A false alarm, and no restore in place. Bit rot changed the window descriptor of a zstd frame in a columnar record from `00` to `08`. The record decodes to the same object, so every read and `verify` accept it. The auditor compares bytes | a replay that printed the one differing byte, and no error of `slice.Verify` |
| 9800040003807 | A date gave a head 3.07 s early | The author's clock stepped back by 1.99 s, which still agrees with a server's. The entry was in transit for 1.41 s, and landed at 3.07 s. Its latest time was rounded down to 1, and the last second of a short interval is not refused, so the date 0 gave that head | directed test, replay |
| 7000040100884 | **I9.** A server returned to service without a saved head | A killed healer's entry landed between a second healer's barrier and its read. The second took the ref as copied, although its fsync had not covered that entry, and a power loss removed it | directed test, replay |
| 7000040200102 | **Promise 3.** A branch of a member in service moved to a commit that is no descendant | One healer merged the stale member's unsaved head, and returned it to service. The other member had moved on, so a second healer had decided to replace that merge. It kept it under `recovered/`, and sent its move 0.45 s after it had read the new snapshot behind a receipt. Open: a check before the move would still miss an entry in transit | trace, expected-failure test |
| 9500040100797 | I3: a server returned to service with a slice that was not durable | A push had replaced its delayed append by a side file. The server then got another disk, evidently without that file, and the append landed, without an acknowledgement. The return came 16 s later, and rewrote nothing. Open | trace, expected-failure test |
| 9000040100179 | **Promise 1.** A sync with nothing to send exited 0, and one server had no accepted entry of its head | Bit rot in that record came between two syncs of one clone. It is the kind of 7000040002064 | directed test, replay |
| 6000040101370 | Liveness: an intact server was reported as having lost an entry | The saved entry that ends at 2,530 landed in four pieces, with two fences between them. It appears to be the witness of a split entry, as among the unexpected errors | trace |

**The return to service.** On a stale member, a healer now counts another's entry only after a read shows its own barrier behind it (`replica.SyncRecord`). The same kind had two more cases. The plan of a ref ignored the read after its barrier,
so it missed a power loss just before that barrier, which the directed test also reproduces. The settlement of a divergence had the seed's race, by reasoning. Without a race, none of them sends a further request.

**The late replacement.** In seed 7000040200102 the healer ignored the `ErrChanged` of a receipt, and reused a base from the old snapshot. Returning that error would pass the seed, and leave the fault: the test's entry is
already in transit at the return. A fence before the last snapshot misses a base that is taken after it, and a fence after that snapshot comes too late. So a fix needs a snapshot that forbids replacements, then a fence of every record, then the return.
That changes the format, and was not tried.

**The late append.** The return writes only the slice of each last move again, and the listings count any other bytes of a data file. It could also write again, or sync, the data files that have changed within the writeback delay,
as it syncs the recent directories. That adds requests to every return after recent pushes, and needs a long run of seeds, so it was not tried.

**The repeated push.** A push could read from the base of the cached entry, at about 400 more bytes for each server and ref, and append a repeat if that entry is no longer accepted. The whole kind also includes a sync with nothing to send, and a saved tag,
for which a push sends no request. That changes the cost of every idle sync, and needs a long run of seeds, so it was not tried. The directed test's recovery restores the entry.
**The repeated push.** A sync's fetch, and a push whose head the server should already have, now begin their read at the base of the cached entry. That is one entry more for each server, about 400 bytes, in the same request.
If the reply lacks that entry, a second read confirms it, and the command reports a loss, as the scrub does. A push of a new commit reads what it did before. A separate read would have added a round trip to every idle sync.
A saved tag still gets no request, since a push can have thousands; that case is listed as a known issue.

**The zstd frame.** Only blobs are compressed, and a delta has a digest of its bytes. So such a change cannot make `slice.Verify` accept commit records that fail the header's digest. The auditor could decode a record that differs, and compare its hash.

**The date.** The latest time of a move now follows the upper bound of an agreeing server's clock, if that is later than the client's corrected time. It is then less than 1 s behind that server, whose file times are rounded down.
With its own rounding and the last second of an interval, the error stays below 3 s, which is the check's unchanged tolerance. A strict 2 s would need the refusal of that last second, and so of the second in which an ordinary push began,
whenever that push ends in the next. That was not tried.

The expected-failure test was wrong: it held only the entry, and the push was saved without that request, 1.3 s after the date. The test now hangs the server, and requires that no entry has landed earlier. It fails without the fix.

# Admission, return to service and the copy lease of format 3

## Problem

The simulation found members that returned to service with a dangling move, in 0.5% of its loss schedules. Format 3 also needed more of the operator than 0.4, and its syncs gave up behind
a holder of the copy lease. [Porting the old tests](ported-tests/membership-and-restores.md) then failed 34 of about 140 at first. About half of those were faults of the product.

## Decisions

| question | options | choice and reason |
|---|---|---|
| Which old moves does a return check? | back to the last common one; those that a flag marks; both whole records | Both whole records. A common move need not reach an earlier, unsaved one, and no flag can be found without reading the entry. The price is about 1 KB for each push in the history, and it is not resumable. So a bounded step compares only the last 64 moves of a ref, and leaves older ones to the scrub. An empty server pays nothing. Not measured at age. |
| How are two slices at one offset found? | the names of side files; every move's trailer; the last 20 bytes of each overlap | The overlaps: two reads for each pack. Names missed a rival of a data file or a range file. It still misses a rival of equal length that a common slice follows, which the scrub then finds. |
| What is written again after a rollback in place? | each last slice; each last upload; the uploads of unconfirmed entries | Every last slice, and the parts of unconfirmed entries. Every upload could double a store of imports, and fill its disk. A push checks the witness after its entry, so an entry behind a rollback that lost a saved push gets no confirmation. The model has no other rollback. |
| Who tells a replaced server? | any client that sees it retired; the admission, by a URL in the snapshot; the admission, by the clone's former URL | The clone's former URL. A tester with a copy of one server sees the real other one as retired, and a URL from a remote is untrusted. An admission in a new clone therefore tells nobody. |
| What does `--admit` permit? | a flag of its own for a stale survivor; nothing more | A stale survivor and a retired directory, as in 0.4. A disk that empties during the command is not admitted beside a stale one, since it may only be unmounted. |
| May maintenance return two stale members? | no; yes; yes, unless a lost head is known | The last. `buckets/lost-heads` carries one clone's knowledge to the others. |
| Which lease does a push take? | one for the server, above 1 MiB; one for its own branch; one for the busiest ref that it lacks | The busiest ref's. The first made a lab's small backlog wait for a fill, and 11 of 16 syncs copied one below 1 MiB. With the second, every lab that has merged `main` would copy it. |
| How is a slow holder replaced? | by its rate alone; by a probe under a second lease; by a probe of one second | The short probe, which needs no second lease. A takeover is an append that names the holder, so only one waiter wins. |

Six syncs behind one link sent 7.5 to 8.1 MB for a backlog of 7 MB, at 60 to 400 KB/s in simulated time. Before, they ended as partial without it at 60 KB/s.

## Wrong guesses

- I took the endless sync beside an emptied server for a fault of the lease. A leader's fork knew that the host of the offers was gone, and its parent did not.
- A clone noticed a return to an earlier epoch only if it had seen that epoch. The list of losses in the snapshot shows the order without a clock.
- `repair --admit` treated a restore as one in place only if no member showed a loss. If one of two did, the other kept its epoch, and a lab flagged it afterwards.
- An admission took a directory with any file named `format`, and replaced that file.
- Append-only directories cannot work, since a side file needs a rename. Only the files are protected, and a rejected truncate closes the pack.

## Open

- `verify` reports neither a damaged `format` nor zeroed entries that a later entry follows. No value depends on them, but the lost moves leave a gap in that server's reflog.
- A rollback in place that loses no saved push goes unnoticed, so a late truncate can still cut a push there (KB15).
- A copy that keeps its name, and is admitted from a clone that never had the old URL, takes turns with the original (MV1). Every saved push still has two copies.

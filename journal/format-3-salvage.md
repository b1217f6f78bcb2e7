# Losses on every server in format 3

[The specification](../docs/format/remote.md#slices-without-an-intact-copy) has the rules, and `internal/heal/salvage*.go` the code.

## Problem

The first `--accept-loss` of format 3 moved a branch only if its head commit was lost, and then to an earlier *push*. It dropped the intact commits of that push, the other
side of a lost merge, and the intact objects behind a lost tree node. Release 0.4 keeps all of these, with a head selector, a commit inventory and a rebuild of each upload.
[The ported tests](ported-tests/losses-and-verification.md) were the measure: 103 of 128 passed with the first version of the design below.

## Decisions

| question | options | choice and reason |
|---|---|---|
| What is restored? | whole commits, parents first, as in 0.4; single objects | Objects. A substitute needs no closure of its own, so one repair in each clone suffices, in any order. Four alternating commits of two lazy clones took three repairs in 0.4, and take two. |
| Which commits get a `recovered/` branch? | three searches, for merges, gaps and lost headers, as in 0.4; one rule | One rule: every usable commit that no ref reaches through readable commits. It gives the branches of 0.4 in every ported test. |
| What does a healing move reach? | the new head's closure; all that the last move reached | All. No acceptance then lets `remote gc` free an object that a later restoration needs. |
| How does a move reach an object that only another ref's slice has? | not at all; a copy in the substitute; links to every slice that nothing links to | Those links, in one shared part. Without them 44 of 400 simulated schedules had a head whose slices lacked its closure. A copy needs the slice of each object in memory. As an ordinary part they made a clone of one branch read all ten (2.1 MB for 0.2), so that link is a *fallback link*. |
| Does a head with a lost value move back? | no, as `absent` lists the value; yes, as in 0.4 | Yes. Otherwise a read of that key fails on the branch until someone writes it again. |
| Where are other copies found? | the downloader's search; the tables of the slices that the check has not met | The tables. The search repeats for each lost object: 1,010 lost pushes took 34 s with it and 11 s without, setup included. It remains for the bases of deltas. |
| How does the second server follow? | its own salvage; a copy of the first one's moves | A copy, so both have one address, and the reflog has one move. It runs its own only for refs that the first lacks. |
| How do clones learn of a move backwards? | the collection count; new epochs | New epochs, without a loss in the snapshot. A clone compares all of its heads only after an epoch, and a loss would make `revert` doubt the owner of every commit. |
| Is a corrupt upload that no move reaches a problem? | no; yes; unless it has zeros | Unless it has zeros. A power loss zeroes an unacknowledged append, which would fail `verify` on an intact remote. A full repair or a complete scrub ends the report. |
| Does every full repair check the closure? | yes; on evidence | On evidence, since the check reads the store again: a lost slice, a dangling head, a lost object in the clone, or this clone's `verify`. |

## Costs

A local pair with 1,002 pushes on 201 branches, 10.7 MB on each server, and nearly every value a delta. One run each.

| command | seconds | read requests | bytes read |
|---|---|---|---|
| `verify` | 0.3 | 4,460 | 46 MB |
| `repair` | 0.6 | 17,899 | 29 MB |
| `repair --accept-loss` of a value that every branch inherits | 1.9 | 34,776 | 56 MB |

`verify` reads each delta and its bases a second time to decode them, which doubles its bytes in this worst case. A salvage moves one ref at a time, at several round trips each.

## Faults that the ported tests found

- `verify` expected the heads that only a push had seen, and `repair` did not restore them. Both now use one list.
- No fetch closed a gap whose commit had been restored, so a merge stayed refused for ever.
- A sync without a new commit did not send a lost value that had been written again.
- A quick repair exited 0 while the scrub listed lost slices.
- A single server whose last entry was zeroed never returned to service: the note of that entry flagged it again.
- One server of a pair, named alone, served an old head behind a bad sector.
- A scrub with a rejected read repeated its step without end, and its findings did not reach `status`. A finding ended with `set-url`.
- A new branch on a replaced slice sent its whole history again, and failed in a lazy clone that lacked a lost value.
- My own first version scanned the records of a slice without a header, and published a corrupt record that decoded to another commit. Only a table now proves a commit.

The simulated schedules found four more. A second salvage moved back the commit with the intact values, on one server only. A lazy clone pushed a discarded head to `recovered/` without
its lost objects. An emptied tag counted as the reuse of an unsaved one. A lazy clone sent old commits again that only a deferred head had, and failed on a lost node of their parents.

## Rows of the known issues

Each has a directed test that failed before its fix.

| row | cause | fix, and what was rejected |
|---|---|---|
| A `recovered/` branch without all its objects (seed 9700000000332) | Not `gc`, which only supplied a second loss. While another ref kept the salvage unsettled, a restored head got no fallback link, although the check had counted the objects of other refs' slices. | Every new head gets that link. It can reach a lost slice, so the refs whose heads stay get none until the salvage is settled. |
| A lazy clone reports an older head as lost (9000000000189) | Two commits of one push were lost, so the gap had no ancestors. The author pushed the discarded head back, which hid the earlier head behind the gap. A full clone and `verify` were wrong too. | The pushes in the record prove the ancestry, also behind a repair's moves. My first plan trusted any saved head in the record, which is wrong after both servers have been restored. If the first server's record lacks that push, the head still counts as lost. |
| `gc` refuses after a zeroed reply (9700000000257) | The reply was unrelated. A fetch asked one server for the slice of a partial push to the other, where a copied clone had written other bytes, and stored that as corruption. | A finding with an unreadable header ends if no move of that server reaches the slice. That did not suffice: the walk is bounded, and in seed 9700000800030 the process was killed before it. So a finding now makes `gc` keep every commit instead of refusing. The warning remains, and `status` can name that server until the next transfer. |
| Only the author restores an unsaved head | Release 0.4 kept the server out of service until a clone with the objects ran maintenance, or until `--accept-loss` kept the intact values. Format 3 removed the head and forgot it, together with earlier complete pushes that the other server lacked. | The server still returns at once. The complete pushes stay, the head goes to `requested-heads`, and each step restores its clone's lost unsaved heads. Waiting as in 0.4 would leave every later push with one copy, for the sake of one that was never saved. |
| [LIM12](bugs/bug-LIM12-replaced-head.md), [UG22](bugs/bug-UG22-pushed-commit-across-a-gap.md), [ZS1](bugs/bug-ZS1-corrupt-list-of-accepted-losses.md) | See their files. | |

New seeds found one more fault (7000000802215). A stale member had the right head in a lost slice, and another healer's fence voided the move to the intact slice. The retry saw the equal head,
repeated the broken move, and the member returned to service. It now compares the slice too.

## A salvage into a new remote

The design was to replace `--accept-loss` by a list of lost values and a salvage into a new remote, and to delete about 2,300 lines. The list exists (`lost_values.go`), as a result of `verify` and `repair`:
a command of its own would read the store once more. The salvage was not built, for these reasons. The line counts are of the twelve files that exist for losses, 2,294 in all.

| code | lines | with the replacement |
|---|---|---|
| `salvage.go`, `salvage_objects.go` | 673 | Stay. They restore objects from clones and damaged slices, also without any acceptance. |
| `salvage_history.go` | 529 | Stays. Without its choice of heads, the first version recovered less (see above). |
| `loss`, `graph/gaps.go` | 519 | Stay. Remotes of release 0.4 with gaps must open whole. |
| `push/found_values.go`, both `restored.go` | 202 | Stay. Lost values remain listed, and a lab can bring one back. |
| `graph/unsent.go`, `push/lost_nodes.go`, `tracking/discarded_heads.go` | 371 | Go, except for the ordinary path of `ListUnsent`. |

So at most 371 lines go. `remote copy` cannot be the writer, since it copies slices verbatim, and one without gaps must rewrite every descendant of a lost commit or node. By my estimate that is as large as
`remote_copy.go`, 349 lines. It would also recover less:

| after a lost commit or tree node | `--accept-loss` | a new remote |
|---|---|---|
| hashes of later commits, and tags | stay | change |
| a lab's unsaved commits | merge | are unrelated to the new history, or apply its changes twice |
| a copy that a lab finds later | closes the gap | has no position in the new history |
| cost | the damaged slices | a second 1.5 TB on each server, and a new clone for each lab |

A new remote would end [UG21](bugs/bug-UG21-keys-of-a-lost-tree-node.md), by dropping the keys of the lost node. `--accept-loss` stays.

## Open

- A lab whose own branch is behind a gap without ancestors cannot sync across it, although the record shows a fast-forward.
- An unsaved head that stays in `requested-heads` makes each full repair check the closure, until a clone restores it or its loss is accepted.
- Intact commits behind a lost head stay unreachable if the slice's table is lost in the data file and the index file on both servers.
- A missing object in intact slices, which only a faulty writer causes, is restored only by a repair in a clone whose `verify` has found it, or with `--accept-loss`.

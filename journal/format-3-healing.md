# Healing of format 3

[The specification](../docs/format/remote.md#healing) has the rules, and [format-3-pack-model.md](format-3-pack-model.md) the counterexamples
behind them. This note has the choices of `internal/catchup` and `internal/heal`, their measurements, and what was wrong at first.
[format-3-recovery.md](format-3-recovery.md) has the later changes to the lease, the admission and the return to service.

## Problem

In format 2 one truncated byte downloaded the whole store, a fill used 28 to 51% of the link, and two healers stored the data twice.
After a day's outage, watchers had copied a fifth of 13,800 small pushes in 13 minutes.

## Measurements

These are from a Go benchmark that `bkv-bench heal` has replaced ([healing-speed.md](healing-speed.md)). OpenSSH behind a loopback proxy; *far* is 40 ms and 100 Mbit/s each way for each client.
Everything shared four cores, on a machine with a load of 20 to 75. The fill is 984 MB in 3,300 pushes of 300 branches; the link alone needs 79 s.
The figures are seconds until the server is in service, one for each run.

| case | runs | goal | result |
|---|---|---|---|
| fill, far | 96.2, 94.9, 93.5 | 90% of the link | **82 to 84%: missed.** About 8 s are fixed, and the copy itself runs at 89% |
| fill, far, four clients | 37.0, 35.3, 37.2 | 3 times as fast | **2.5 to 2.7 times: missed.** The target had 982 MB, so nothing was stored twice |
| fill, near, over SFTP | 7.9, 5.7, 8.9 | 80% of rsync | 61 to 89% of a local `rsync -a --fsync` (4.9, 5.0, 5.4) |
| 13,800 small pushes after an outage, far, one client's steps | 14.2 | 60 | met |

One client's heap peaked at 94 to 160 MiB, with the proxy in the same process. Nothing was measured above 1 GB, nor beside pushes.
The first run lacks the `mkdir` before a large copy, and the third kept 3 s of data in transit instead of 1.5 s. Neither changed the result beyond the noise.

A test counts the bytes that are read from a store of 11 MB: 91 KB for one short pack, 413 KB for a restore that lacks 30 pushes of 6 KB, and 581 KB for
40 such pushes after an outage. An idle step makes 95 requests, and reads 8 to 11 KB, whatever the store holds.

## Decisions

| question | options | choice and reason |
|---|---|---|
| What drives a copy? | the listings of the packs; the missed moves | The moves. A listing cannot tell a saved slice from an abandoned 60 GB upload, nor durable bytes from readable ones. |
| How is memory bounded? | one ref at a time; windows of all refs | Windows of the oldest 32,768 moves. Labs link to `main` and `main` to labs, so the closure of one ref is the whole fleet's. |
| How do clients share a fill? | claims; a random order | A random order. Each looks for the file before it copies, so only runs that are in transit at once are sent twice. Claims need expiry, and a round trip more. |
| What may a push copy? | everything; nothing; up to a limit | 1 MiB, and more under a lease. At 4 MiB, six syncs sent 13 to 18 MB for a backlog of 7 MB; at 1 MiB, 8 to 11. |
| What finds an outage? | digests of the ref directories; the change feeds | The feeds. A cached digest must itself be updated from them, so ref directories have none. |
| What is a pack directory's digest? | the sum of its reached slices; its covered byte ranges | The ranges, which a listing gives. Reachability needs every header of the store. |
| What does a return copy for old moves? | what accepted moves reach; every whole slice that the peer has | Every whole slice. The price is that abandoned uploads are copied until `remote gc`. The daily pass skips packs that the target never had. |
| What does the scrub iterate? | packs; moves | Moves. A zeroed append that was never saved would be a false alarm for ever, and a pack that both servers lack would be no alarm. `repair` shares the pass, which makes it resumable. |
| When is a torn slice truncated? | if the peer has a copy; if no recent move reaches it; if no move does | If no move does. "Recent" needs clocks. Above 1 MiB of records a step only seals, and `remote gc` frees the bytes. |
| How is a whole pack recognised? | follow the markers; a length in the trailer | The trailer got the length: two reads instead of up to 2,300. |
| Are open packs hashed at a return? | yes, as drafted; no | No: 3,000 packs of up to 16 MiB. A slice is synced before its entry, so only its length and a displaced append can be wrong, and both are checked. |
| What is written again after a rollback in place? | each last upload; each last slice | The last slice. A ref's last push can be an import of 1 TB. A part's append would have to stay in transit across the rollback. This is weaker than the model's rule. |
| What replaces a lost slice? | an upload of every dependent head; a substitute | A substitute with only the missing objects. See below. |
| How is an unsaved ref undone? | delete its record; the commit without keys; a removal move | A removal. A late delete could hit a saved record, and the placeholder made the author's next push fail. |

## What was wrong at first

- **Accepting the loss of one old upload moved every dependent branch back.** It also needed a clone with each head. The closure check now names objects, and any clone adds some.
- **Divergence was looked for only from the higher generation.** A stale member with the longer of two diverged branches returned without the other's saved head.
- **A found side file counted in a full repair.** If the record had also lost that move, no hash reached the file. The property test found it in one of four runs of one seed.
- **Covered bytes are not the right bytes.** The owner's next append to a shortened pack lands on the lost offsets, and a copied clone puts two slices at one. The simulation found both.
  The check of the second costs some requests for each append that has ever failed on the peer, so that part of a return grows with the history.
- **Equal heads are not durable heads.** A second healer saw the first one's unsynced entry, and ended the repair.
- **A repair's backward move was copied to the intact server.**
- **A position of the old epoch counted as a loss in the new one,** if its check ended just after the snapshot had been read. That flagged a repaired server in 5 of 1,500 runs of one test, and now in none of 1,800.
- **A backward read of a record omitted its first entry** if a range ended in the first 192 bytes. Only some lengths of author names show it.
- **The status checked only the newest witness,** so a record that every server had lost was `ok` once another ref had moved. It now checks each ref's newest witness, for at most 1 MiB and one read
  for each ref on each server. Maintenance warns before that evidence is forgotten, but only if both members are stale: a check in every return to service would add those reads to all healing.
- The first outage benchmark took 90 s. It deleted the files of *mirrored* moves, which makes the copy look for each slice on the target first.

## Open

- A failed mirrored lookup costs several requests for each slice, as in that benchmark.
- `verify` keeps about 20 bytes in memory for each push, and 80 for each delta.
- Temporary files are removed only over SFTP and on local paths. `min-free-space` does not exist.

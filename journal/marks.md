# Marks: evidence of a saved push that outlives its epoch

## The problem

In release 0.5, the only evidence of a saved push on a server is its witness: an offset in a record, in one epoch. A return to service, a copy and the upgrade all end or omit it.
The independent check of 9dcd9345 showed nine ways to lose a saved push without a report. In the worst, one server lost a record unnoticed, the other's disk was replaced as documented,
`verify` exited 0, and `remote gc` deleted the last bytes.

## The rule

Every member must contain the head of every mark on any member. [format/remote.md](../docs/format/remote.md#marks) has the details.

| option | why it lost |
|---|---|
| Compact the witnesses into one sequence for each ref | A witness has no head, so a record that is lost before the compaction leaves evidence that no restore can satisfy. Sequences are reused after a loss |
| Treat every unreached pack as evidence | A killed push and a saved one leave the same pack, and a tag has no upload |
| Check the witnesses of all epochs | Offsets mean nothing on a replaced disk or a copy, and each check reads 1.6 GB |
| A mark with the ref and its head | Chosen |

## Where a push puts its mark

| option | requests of a push over HTTP, both servers | outcome |
|---|---|---|
| A file of its own | 52 | Used while release 0.5 may run |
| The witness's append, always | 50 | Rejected. Release 0.5 starts a step when the size of that file is 15 modulo 16 witnesses, which appends of 128 bytes can keep from happening. It would also read a mark as a witness |
| The witness's append, with the required feature | 50 | Chosen |
| Updates in the witness file too | 50 | Rejected. 3,000 marks would push the newest witness out of the end that each command reads |

Two files have no common order. The first version applied all releases last, so a head that its author pushed again after `--accept-loss` had no mark. A release therefore names the end of the witness file up to which it applies.

The longer append arrives a few microseconds later. That raised the steps of 95 simultaneous pushes in `TestSimultaneousPushesStartFewSteps` from 29–45 to 43–62 in 20 runs, and once above its limit of 64.
A push that has seen one to four overlapping witnesses now looks once more, which gives 14–49.

## Costs with 3,000 refs

A pair of `bkv-fileserver`, with requests and received bytes counted at a TCP relay, so the bytes include HTTP headers. One run each, in a repository that has fetched nothing.

| | 9dcd9345 | before `remote upgrade` | after it |
|---|---|---|---|
| push | 50 requests, 8.6 KB | 52, 8.7 KB | 50, 8.6 KB |
| idle `maintain` | 119, 27.8 KB | 120, 28.1 KB | 120, 28.9 KB |
| `maintain` with a due pass of the marks | | 12,666, 4.7 MB | 12,682, 5.3 MB |
| `remote status` | 18,695, 5.5 MB | 18,726, 5.9 MB | 18,756, 6.4 MB |
| `verify --quick` | 6,308, 1.2 MB | 18,465, 5.7 MB | 18,402, 6.2 MB |
| `remote upgrade` | | 31,844, 11.1 MB | |

A push sends 64 more bytes to each server, so 25 million add 1.6 GB. The checkpoint has 257 KB. With 3,000 refs, a pass is due every 31 lock timeouts, and counts towards the scrub's daily limit.
A prototype read every record twice in `remote status` (30,670 requests). The status now reads only the records that it had taken from its cache. So `metrics` in a clone that has fetched costs as much as in one that has not,
and notices a loss at once. 25 million pushes were not measured.

Release 0.5 pushed, fetched, verified and collected beside this program before the upgrade. Afterwards its push, fetch, repair and `remote gc` exited 1 with `upgrade bkv`, and this program saved the waiting commit of that clone.

## What failed

- A pass that shared the scrub's budget used up a small one, and the inventory made no progress. It now starts from the same remaining budget, and is charged afterwards.
- Reading every marked record in each `remote copy` raised a run from 201 to 416 requests with 100 tags. A copy now does so when the pass is due, and with `--replace`. Between two passes, a record that the destination has lost is noticed only by `verify` and `remote status`.
- A mark that a member had only under `recovered/` was released at the next common head of its ref. It now stays.
- Seed 9000101000128: after a salvage, a catch-up copied only the last move, and a lost commit hid the marked ancestor. A member now also contains what it has through the other member's head.
- Seed 9000103000020: `--accept-loss` moved a branch back, and a clone restored the old head, which descends from the marked one only through a lost commit. After the accepted loss of a commit, a record's move from the marked head to a higher generation suffices. Without one it does not, since a repair can also replace a broken head by a diverged one.
- The prototype failed seed 8000052000174. That was [an older fault of the cache](bugs/0.5/seed-8000052000174-cache-outlives-a-rollback.md).

## What remains

- A push whose entry, witness and mark every server has lost looks like one that was killed after its upload. Only the clones know the difference.
- Before `remote upgrade`, a push of release 0.5 has no mark until the next pass. Its loss on every server causes one warning, as in 0.5. `maintain` gives that also if it has just restored the push.
- A lost tag's name is free until a pass has found the loss. The tag that takes it does not end the report.

# Model check of the packs of format 3

## Problem

The window rule of the length records had been model-checked. Side files, healing, closures on each server and `remote gc` had
only been reasoned. `internal/model/packs` searches three models of them exhaustively, with the breadth-first search of `internal/model`.

```
go test ./internal/model/packs                            # quick scopes and all mutations: 13 CPU seconds
go test ./internal/model/packs -v -parallel 3 -large      # about 6 minutes and 11 GB; -v prints each counterexample
```

**The first design fails.** The corrected one has no violation in the scopes below, and the search catches all 48 mutations. Three more cases
show that the final states are reachable. Two [simpler designs](#simpler-designs) need far fewer rules.

## Model 1: the files of one pack

Two servers hold one pack. Its owner writes up to two slices, and a copy of the owner's clone writes a third at the first offset. A slice
arrives in two pieces. Every client may pause forever before any step, which covers late truncates, replaces, deletes and entries.

| fault | effect |
|---|---|
| timeout | the rest of the append arrives at any later time, or never |
| outage | the writer continues without one server |
| failed writeback | the bytes stay readable until an eviction. Only handles that are open then get the error, as in TA7 |
| power loss | cuts or zeroes unsynced pieces, and undoes renames in an unsynced directory |
| bit rot | one piece of `.data`, one slice of `.copy`, or a side file |
| restore | any prefix of `.data`, with or without the seal, the replaced files and the entries. Requests in transit still arrive, as in KB15 |

**Property.** On a server in service, every slice that an accepted entry reaches is durable, unless bit rot has hit it there since it was
last healed. After one loss, a saved slice is still on one server.

Searches without a violation, in millions of states. "Late" means that the other clients start after that many pushes. "One way" heals only
server 0, and damages only server 1. A restore adds an admission, which is another healer.

| pushes | rollbacks | healers | faults | states |
|---|---|---|---|---|
| 2 | 1 | 1 | timeout, outage, failed writeback, power loss | 9.9 |
| 2, pack not retired | 1 | 1 | timeout, outage | 1.1 |
| 1 | 2 | 1 | timeout, outage, bit rot | 0.5 |
| 2, late 2 | 1 | 2 | timeout, outage, bit rot | 7.3 |
| 1 | 0 | 2 | outage, power loss | 0.08 |
| 1 and a copied clone | 1 | 0 | failed writeback | 0.5 |
| 1 and a copied clone | 1 | 1 | timeout, outage | 26 |
| 1, late 1, and a copied clone | 0 | 2 | 2 outages | 9.1 |
| 2 | 1 | 0 | timeout, outage, restore | 5.1 |
| 1 | 1 | 1 | timeout, outage, restore | 5.2 |
| 1 | 1 | 0 | timeout, outage, 2 restores | 6.3 |
| 1 | 1 | 0 | timeout, outage, power loss, restore, killed admission | 18 |
| 2, late 1, one way | 0 | 2 | outage, restore | 29 |
| 2, late 2, one way | 0 | 2 | timeout, outage, restore | 8.1 |

**Unfinished, without a violation.** The first row without retiring the pack stopped at 100 million states. Three searches were stopped at the
memory limit: that scope with two timeouts; two pushes with a rollback, a healer, a timeout, an outage and a restore; and the killed admission with a failed writeback.

### Counterexamples to the first design, and to my corrections

The number is the length of the shortest trace.

| failure | steps | rule |
|---|---|---|
| An append is whole, but unsynced or behind a paused truncate. The healer finds equal files, and moves the ref. | 21 | `.data` counts only for the writer whose append was acknowledged, or if an entry on that server or a mirrored move reaches it. |
| The healer finds another healer's file before its directory is synced. | 23 | Sync the directory, on the connection that found the file (19). |
| A copied clone takes the other's identical, unsynced bytes for its own. | 16 | A slice has a nonce, and is appended at most once. |
| A healer reads `.copy`, another one writes it and deletes `.data`, and the first reads `.data`. | 39 | Healing deletes nothing. The opposite order of reads was not checked, as the delete only saves space. |
| A late `.copy` lacks a slice that a later version took from a side file. | 31 | A side file is copied as a side file. |
| The same, after that side file has become corrupt and its append has completed late. | 35 | The side file's name decides. |
| A healer reads across a restore, and writes a smaller `.copy`. | 47, 45 | Check both identities and snapshots after the reads, and after the writes. |
| A paused entry lands on the restored server, whose `.data` is then completed by an unsynced append. | 19 | The last entry of each restored record proves nothing. This replaces copying the packs that only the peer had sealed. |
| The restore also removes the seal on which a paused healer relies. | 45 | That entry's slices become side files, not a `.copy`. |
| The backup has an entry, but not its side file. | 19 | A backup copies the records first. |
| A move is mirrored through a side file that the restore removes. | 23 | An acknowledgement does not survive a restore of that member. |
| A file copy of the peer seeds `.data`, and the old disk's truncate arrives. | 24 | Seeding renames `.data` to `.copy`, or uses another directory. |

These rules of the first design are necessary: never replace `.data` (23); follow the markers (12); one handle for an append (14, TA7); check the fsync (11),
both ends (14) and the seal (13); sync a side file's directory (10); seal before a rollback reads (13); seal the source before a `.copy` (33); write no `.copy`
with an unreadable slice (35) or two slices at one offset (29); fence a restored server (17), and check its heads (17).

### Rules that safety does not need

- **A seal on the peer, and copying seals after a restore,** if a pack ends with its snapshot. Keeping the pack then fails in 22 steps. An earlier version of the
  model passed with either rule. Local seals let a rollback finish during an outage.
- **A seal for healing by side files,** so no ref is deferred. `.copy` needs a seal only on the source.
- **The seal check after a side file.** It could also starve a slow link.
- **Retiring a pack after a failure.** That only avoids futile appends.
- **Storing both slices of one offset on both servers.** Writing no `.copy` suffices.

## Model 2: closures

Two clones push one commit to a lab's branch in different slices. A third push merges that branch into `main`, and a fourth builds on the merge.
Any push may omit either server. **Property:** a server in service has every slice that its accepted entries reach.

Four pushes and a healer have 1.0 million states, and 43 million with a restore. The nine mutations show:

- Evidence is an accepted entry on that server that reaches the **address**. Comparing commits fails in 13 steps, and in 11 for an admission.
- A slice's presence does not prove its closure (15). Copies and an admission's check are transitive (13, 10).
- Evidence from before an admission is void (10).
- An entry cannot be removed. A restored entry whose closure is lost must be listed, or a later push links to it (10).
- The healer reads the heads before the files (7).

## Model 3: `remote gc`

One unsaved upload can be reached by its writer, by the leader who reads its offer, and by a client who fetches such an entry and merges it.
**Property:** no accepted entry reaches a deleted pack.

The first design had writers check the seal of every unsaved part. A rollback seals the pack after one push in ten, so a large upload would
restart without end; that is reasoned. The model uses the snapshot instead, which pushes already read: a pack, an upload, an offer and a fetched entry are
evidence only under the snapshot that was read before them. The gc lists the packs, appends a snapshot to both servers, lists the records, fences them, and marks
from both servers. It need not read the offers. Eleven mutations cover those steps and their order.

**One pass is not enough** (25 steps). A client fetches an entry whose fsync has failed, the entry vanishes, the gc frees its slice, and the client's merge is
accepted. A second pass finds that merge, or voids it. A marker for each pack has the same hole, as it does not stop a client that only links.

| clients | failed fsyncs | passes | million states |
|---|---|---|---|
| all three | 0 | 1 | 0.6 |
| all three | 1 | 2 | 11 |
| writer and merging client | 2 | 2 | 0.9 |

## Simpler designs

| design | what goes | price | million states, no violation |
|---|---|---|---|
| **A restore renames the store directory** (`renamesStore`), so every older request fails | the fence, both rules for last entries, the backup order, the epoch of a mirrored move, the check after a healer's reads, the rule for seeding; KB15 | one `mv` in the restore procedure, with the server stopped | 31; 21 |
| **Range files in place of `.copy`** (`usesRangeFiles`): a side file has several slices, and its name determines its content | every rule about versions of `.copy`, and the healer's seal | a reader needs the name from a hint or a listing: one more round trip for a healed pack | 35; 8.2 |
| both | also the check after a healer's writes, and ending a pack at a restore | both | 20; 12 |

I recommend both. `.copy` is the only file whose late replace can remove data. Half of the counterexamples above involve it, and the last one appeared
only after 33 million states, when every smaller scope had passed. Neither price has been measured.

Two other designs failed:

- **Healing replaces `.data`, and a rollback truncates only what is torn on both servers.** A counterexample has 27 steps, with a corrupt side file on the peer.
  An interrupted fill could also not tell its own files from unsynced appends.
- **An append-only `.copy`** (reasoned). A second healer cannot know that the first one's bytes are durable, so an interrupted fill loses its progress.

## Wrong guesses

- I expected that distrusting the unsealed packs of a restored server would suffice. An append that lands after the restore also completes a sealed one.
- I expected a sealed source to fix the content of `.copy`. A late piece can complete a slice after the seal, and a restore can remove the seal.
- The check after a healer's reads looked unnecessary until the scope had two slices, and healing in both directions.

## Not modelled

- Liveness and costs. Every claim about stuck states is reasoned.
- The records. An entry is accepted unless a fence follows its base; model 3 also lets an entry vanish. Refs never diverge.
- A restore that nobody announces. The models know of a restore at once, as from a deleted `identity`. After a silent rollback of a disk snapshot, KB15 remains on that server.
- Damage that shortens `.data` on a server in service. A saved slice then looks torn, and the rollback would remove its remaining bytes.
- The three models together: uploads are atomic in models 2 and 3, and model 3 has no restore.
- Readers, `.index`, locks, bucket digests, parts, deltas, temporary files, full disks and the legacy set.
- An append through several handles that each sync their bytes. A seal and a truncate are durable at once.
- A writer uploads to server 0 first. The other clients choose either server, which gives the symmetric orders.
- Healers read slices by address, and so can read those behind a corrupt marker.

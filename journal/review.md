# Independent review of the protocol

## Problem

The simulation replaces the transports, changes the disk of only one server of a pair, and never
mistypes a URL. The review read the code against the promises with those gaps in mind, and confirmed
each suspicion with the real programs or a failing test before any change.

## Bugs

| bug | how it was found | fix |
|---|---|---|
| A remote was given one URL of another pair, refused, and corrected with `set-url`. The client kept the foreign server's positions, and **marked the healthy server as stale** for everyone. | Reading `checkPair`, which cleared only the format; then the command line. | The mismatch clears everything that was learned from a newly seen server. Remembered formats are compared too, so a foreign server is also refused while its supposed peer is down. |
| On a single server, damage to the last entries of `lengths` looked like an unfinished append. A new client **was given an old head**, `verify` passed, and nothing kept a sweep from truncating the saved push. | 480 trials that each flip, zero, overwrite, truncate or delete part of one file of a server or a clone: 15 showed it, none on a pair. | `buckets/witness`, below. 240 further single-server trials then showed none. |
| A push whose own pack had lost committed bytes moved to a new pack and **reported `saved`** on top of the missing data. | Reading `locateAppend`, which took a short file for a shared one. | Finding the append's marker below the committed length is a loss. A loss from a superseded epoch marks nothing. |
| `repair` took the retraction of a merge offer for an accepted entry whose predecessor was lost, and **salvaged that head instead of the saved one**. | Reading `ListSalvaged` against the newer entries of `sync`. | An entry for an offered head that expects an unknown token counts as refused. |

### The end of the length record

| option | result |
|---|---|
| Treat unparsable or zeroed bytes at the end as damage | Not built. Interleaved appends and a power loss leave the same bytes, so healthy servers would be marked. |
| Treat a pack's tail without a lock as a lost entry | Not built. A late append leaves one too. |
| A checkpoint after every push | Not built. It rewrites every ref. |
| Replace a small file with the durable position after a saved push | One replace beside the clean-up, and one read beside that of the checkpoint. It holds only durable positions, so it raises no false alarm. **Chosen**, for single servers only: a client of a pair compares the two servers' heads. |

## Suspicions that were wrong

| suspicion | test | result |
|---|---|---|
| Stall detection or the silence limit ends transfers on a slow link | 50 KB/s shared by all connections, 2 s round trip; 5 MB in all to one server and to a pair, over HTTP and OpenSSH | Every push, clone and lazy clone succeeded. The pushes took 126 to 152 s, of which the link needs 100. |
| Other clients keep sealing the idle packs of a slow push | 20 MB at 1 MB/s to either or both servers, 5% aborts, a lock timeout of 3 s, and a second client pushing continuously | Saved in 23 s each time; at most 17% was stored twice on one server. |
| A full disk blocks rollback or reads | A 12 MB file system, filled by a push and then by another program | Pushes exit 1. Clones and `verify` work, and everything is saved once there is room. |
| Local damage is pushed on | The trials above that damage a clone, followed by `sync` and `verify` of the remote | No server was damaged. Damage at the end of the manifest undoes local commits, as documented. |

## Left as limits

[guarantees.md](../docs/guarantees.md) lists them. One more is harmless to saved data: a push starts its
upload before it has read `format`, so a URL that now holds another repository receives up to three
uncommitted slices, which stay until a sweep there.

## Changed fault tests

| change | verdict |
|---|---|
| History checker: each write is at its return | As strict. A write only adds requirements, so delaying it keeps every valid order valid, and a narrower interval admits no new order. |
| History checker: `pull` may exit 7 | As strict. It counts as a read of an absent branch, which fails after any saved push. |
| History checker: exit 2 on an emptied disk | Too wide: it also excused a client that knew the server, which must exit 8. Narrowed to clients that have not fetched from it. |
| Simulation: a late lock with an old rollback copy | Weaker: the newer lock stayed beside it, so truncating to the newest copy would have passed. The old copy is the only one again. |
| Simulation: a dead client's lock with a damaged copy | Weaker: it had lost the intact and the empty case. All three are drawn again. |

## Tags, rules and bit rot in recorded histories

The checker gives each tagged commit a node without ancestors, so the checks that let a branch only
advance let a tag never move. Each row of a table that a stored rule merges counts as a key. Bit rot
permits exit 8 until its repair ends, and excuses no old head.

| clients | load | faults beside kills, pauses and outages | operations | violations |
|---|---|---|---|---|
| 24, on a pair | 180 s | 5 rounds of bit rot, 2 empty and 2 old disks | 14,217 | 0 |
| 16, on a pair | 150 s | 5 rounds of bit rot, 3 empty and 2 old disks | 10,789 | 0 |
| 8, on one server | 120 s | | 3,272 | 0 |

## Following a push and a healing

A model that had written none of the code began with [architecture.md](../docs/architecture.md), and read `attempt.run` and `task.runHealing` with what they call. The verdict is model-labelled.

**Both can be followed from one function each.** The numbered comments match the page's tables, and every function that the page names exists. The healing is the easier one: its five steps are in one body.

| where the reader got lost | change |
|---|---|
| Half of the push's table is not in `attempt.run`, but in `moveRefs`, which the page did not name | The table names it |
| `moveRefs` has a second caller, `bypassStalls`, inside a round | The page says so |
| `compareTags` and `sendReceipts` are in `run`, and were not in the table | Added |
| The salvage runs inside `checkMembers`, which looks like a loop over checks | The page says so |
| An ordinary outage never reaches `runHealing`, and the page did not say where it goes | It names `replicateChanges` |
| The admission precedes `runHealing`, in `Healer.Repair` | The page says so |

`Healer.Repair` itself remains hard to read: half of it decides whether every server was restored in place.

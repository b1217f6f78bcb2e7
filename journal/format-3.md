# Format 3: the decisions behind the specification

[docs/format/remote.md](../docs/format/remote.md) has the result. [format-3-pack-model.md](format-3-pack-model.md) and
[format-3-ref-model.md](format-3-ref-model.md) have the counterexamples. This note has the options, and what the drafts got wrong.

## The problem

With one length record, a push reads the entries of every concurrent push: 650 KB among 3,000 writers, for 7 KB of data. At 200 Mbit/s,
2,000 small pushes took 97 s. An entry's outcome also depended on all earlier bytes, so one zeroed entry could promote its refused rival.
And a slice had different offsets on the two servers, so healing translated every header, at 28 to 51% of the link.

A prototype of the requests alone, on two OpenSSH servers, compared three protocols among 3,000 writers:

| protocol | KB read by a push | p99 of a storm | why not |
|---|---|---|---|
| one record, as in format 2 | 646 | 4.49 s | |
| one record with intent files | 356 | 2.36 s | readers still pay for the fleet |
| 256 records | 9.7 | 1.00 s | keeps replay, checkpoints and tokens, 256 times |
| **one record for each ref, window rule** | 1.8 | 0.84 s | a push of several refs is no longer atomic |

## Decisions

| question | options | choice and reason |
|---|---|---|
| How does a fetch find a long chain of pushes? | skip links and embedded commits, as in format 2; the ref's record | The record. One range read lists every address, so headers need only their dependencies. The price is one read for each push of a long lazy history, until a derived file serves that. |
| How does a lagging server get 25 missed moves? | one entry for each; a list of moves in one entry | A list. A push is the case of one move, so the reflog, dates and links treat both alike. |
| What does a link prove? | the commit is on the server; the slice is; an accepted move names its address | The move. A slice is uploaded before its links are checked, so its presence proves no closure. One commit can be in two slices, so equal heads prove no address. |
| Where does a failed append go? | a new pack on both servers; a side file on the one that failed | A side file. Healing needs such files anyway, and the healthy server gets nothing twice. |
| How is a whole pack healed? | replace `.data`; replace `.copy`; range files named by their content | Range files. A paused rollback truncates a replaced `.data`. `.copy` needed six rules, and a late replace still removed a slice after 33 million states. Range files cost one more round trip for the first read of a healed pack. |
| What identifies a disk? | its URL; an `identity` file; the name of the store directory | The name. Every request then checks it for free, and a truncate from before a restore fails. That removed four rules, and a read from each push. |
| How does a pusher notice a restore? | quotes in the feeds' notes; one unsynced witness file | The witness. It is sent only after a saved push has passed its own check. |
| How is an offer cancelled? | fence both records; a synced claim by the leader | The claim. A fence does not stop a reader who has fetched the leader's entry before a power loss removed it. |
| When did a move happen? | when it was sent; an interval | An interval. A paused push would otherwise appear early, which is a wrong answer. The second server's entry is sent after the first has arrived, so it carries the upper bound at no cost. |

## Details that the codec needed

- **Both frames of an entry must fit in one SFTP write.** OpenSSH carries on after a failed write. A second frame without its first would seem to
  start one frame earlier, and could enter its window. So a frame has at most 15 KiB, or about 110 moves.
- **The anchor cannot be stored in its own entry,** or the search for the end of an append finds the copy. The entry holds a nonce, and the anchor is its digest.
- **A frame's digest has no escaped bytes.** The two frames differ in their kind and digest, and must have equal lengths.
- **An anchor with one wrong byte matches.** Otherwise one flipped bit before an entry hides it, although the entry has two copies. Seven bytes leave over 50 bits.
- **A reader needs 200 bytes before an entry** to decide it, since its base may precede the reader's own position.

## Wrong guesses in the first draft

The draft was written before the models had finished, and their authors then reviewed it three times.

- *Any client may copy the newer snapshot.* That erased the only evidence of a restore. A member with an older snapshot is stale.
- *Notes can carry the quotes for free.* During the outage that precedes a restore, notes without a quote bury the last useful one.
- *A note with invalid bytes before it triggers a listing.* Two interleaved notes, both acknowledged, are followed by no valid one. Notes got a fixed size.
- *Seals must be on both servers.* Local seals suffice once a pack belongs to one epoch, and a rollback then works during an outage.
- *`remote gc` needs a marker for each pack.* A counter in the snapshot does the same without a check for each part.
- *The upgrade can skip a record that has an entry.* A history takes several entries, so a repeated upgrade would have lost saved commits.

## The first comparison with release 0.4

Format 3 at abadb3d9 against c9f5b82, alternately and three times each, on one idle 32-core machine with two OpenSSH servers. The flags were
`storm --packet-link standard --warm --connection-fault-rate 0.05 --packet-faults busiest --rounds 2`, and for format 3 `--format 3`. Each figure is one round's p99 in seconds.

| case | 0.4 | format 3 | floor |
|---|---|---|---|
| 300 standard pushes of sensor data (`--corpus`, 0.55 MB stored for each) | 1.15, 1.01, 1.11, 1.04 | 0.88, 1.04, 0.78, 0.74, 0.72, 0.81 | 0.43 to 0.48 |
| the slowest of those pushes | 1.26 | 1.16 | |
| index bytes that all 300 read | 44 to 51 MB | 0.9 MB | |
| 1,000 small pushes at 200 Mbit/s (`--small --pushers 1000 --link-rate 200`) | 42.3, 29.2 | 1.86, 1.40, 1.67, 1.67, 1.76 | not run |
| the slowest of those pushes | 46.5 | 2.95 | |
| index bytes that all 1,000 read | 1,033 and 1,451 MB | 3.1 MB | |

**These are timings only.** The time limits of 85 and 110 s were too short for the checks that follow the rounds, so no run finished its comparison of the values. The output of 0.4's first run was lost to
a time limit too, and 0.4 finished one small round in each other run. The first small round of format 3's first run was not printed. In 0.4's round of 42 s, 20 pushes were falsely `partial`. No printed round of format 3 had a failed push.

The standard storm is at 1.7 times the floor, against a target of 1.25. Without faults, the second rounds took 0.70 to 0.73 s, so most of the gap is not the faults. The floor has one round trip and
one fsync on each server, and a push has three of each. In format 3's first run, a small round without faults had a p99 of 4.8 s, with 3.6 times the usual CPU time on the servers. That may be the collapse under many
concurrent fsyncs that the prototype showed, and is not diagnosed. Nothing was measured with 3,000 pushers, or beside git.

Two later single rounds of the standard storm, at afbc4afe and beside another load, did finish their checks: 30,000 values were on both servers, with a p99 of 1.05 s in format 2 and 0.83 s in format 3.

An update of the index with nothing to do still follows the fleet: it reads 13 KB among 200 branches, and 77 KB among 3,000. Its test's limit permits that.

## After the switch

Format 3 became the only protocol at 2f06fdcf. At that commit every ported fault test passed, with two exceptions. One was an expected failure (RV1), a refusal after three faults, which 1dd3781e fixed.
The other was a limit on the reads of a lazy fetch, which the switch's shift of the random draws exceeded. The fix of one of three failing loss schedules, a wrong date, landed only after the switch; its seed had passed by that shift. Reviews then found that several ports were weaker than their originals;
[fault-test-review.md](fault-test-review.md) and [review-of-healing.md](ported-tests/review-of-healing.md) have what was restored, and docs/known-issues.md what stays weaker.

Three comparisons with c9f5b82 followed, each alternating three times, with the flags above.

| commit | result |
|---|---|
| a9115b0e | With 3,000 small pushers the benchmark crashed after about 40 s, and its output hid the standard storm's. Raising the limit of open files was refused. |
| 73db0af2 | Standard storm, one round: 0.88, 0.80 and 0.82 s, against 1.28, 1.18 and 1.01 s; the floor was 0.43 to 0.52 s. Each first push took 1.59, 1.52 and 1.37 s, against 1.59, 1.46 and 1.29 s. With 1,500 small pushers, `pthread_create` failed. Both builds used cgo, unlike a release. |
| c99ad723 | docs/performance.md has the table. The host made the virtual CPUs wait for 1,194, 147 and 32 s in the three passes of format 3, and for 246, 538 and 29 s in those of 0.4. |

The machine has 32,768 process ids, and each lab has an agent, a push and several server processes. So it holds between 1,000 and 1,500 labs, if that limit is the cause. **Whether a pair serves 3,000 needs several machines.**

Leads, none of them diagnosed:

- A branch's first push takes 2.5 to 3 times as long as a later one at the median, and 2 to 3 times the servers' CPU time. It creates a record, a pack and their directories. The round of 4.8 s above was perhaps such a round.
- 300 syncs of one branch took 7.5 s with faults and 2.6 s without, and read 68 MB of index against 18 MB. In the quietest pass the round with faults had not ended at the time limit, and five later runs at 42a704d0 showed why: in three, one sync took 46 to 55 s, while the p99 was 2.5 to 5.5 s.
  One such sync sent 2,787 requests without a retry and used 1.6 s of CPU time, so it was busy and did not hang. Without `--lazy`, which 0.4's figure used, each sync also downloads the previous round's 300 pushes.
- Of the standard storm's 0.5 s at the median, the floor is 0.3 to 0.4 s. Its p99 is the same with and without faults.

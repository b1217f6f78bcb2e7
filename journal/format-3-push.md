# The push of format 3

## The problem

Format 2 planned and uploaded for each server separately, and read everyone's entries: 45 KB a push among 100 labs, and 600 KB among 1,000. Format 3 needs the same slice at the same
address on both servers. That couples two transfers that must not delay each other, and it forbids what format 2 did on a bad link: continuing an append at the size of the file.

`transfer/upload` writes slices and knows no record. `transfer/push` decides; `attempt.run` is its whole protocol.

## One plan, two speeds

An address is fixed before its first byte is sent, so the last slice can link to parts that are still in flight. A slice is encoded once, and one goroutine writes it to each server.

| when one server stalls | result |
|---|---|
| Queue its slices | Rejected: unbounded memory. |
| Fail it | Rejected: a pause of 4 s would make a push of an hour partial. |
| **Skip it until one of its writes ends, and copy what it has missed from the other server before its entry** | Chosen. The same function completes the uploads of earlier commands. |

Every step runs as a *round* on both servers. A server that has ended its step, while the other is stalled, runs the rest of the push alone, by the same code.

A plan that fails is not repaired. If a server lacks a link and cannot get it, the address is excluded, and the push starts again, as it does after a new snapshot. That gave one path for restores, collections,
corrupt uploads and a dead source. Its price is redundant copies on that rare path: one test ends with four copies of a value, where format 2 has two.

Each part has a pack of its own, so parts need no order and no slots. That is two files for each 4 MiB. During an outage the healthy server keeps its open pack; a new one for each push would leave a catch-up no runs to copy.

**Wrong guess:** that a push should stop a long catch-up after a minute, as format 2 stops its wait for other refs. All that this push copies is the closure of its own head, which format 2 sends without a limit. With the limit, a sync
behind an outage of 7 MB on a link of 60 KB/s stayed partial.

## Bad links

**My first design split an interrupted part in two, and sent the halves to both servers.** It met the limits on wasted bytes. Running the old tests on the new format showed what it lost: format 2 pushes a value of 250 KB over
connections that end after 30 KB, and one record cannot be split. The split also discarded the copy that the other server had acknowledged, and was useless to a catch-up, which must keep the address.

| option | result |
|---|---|
| Continue a side file by appends | Rejected. A later handle can miss a writeback error, and a lost reply restarts the file: TA7 and TA6 again. A side file that is found would no longer count. |
| **Fragments: range files with a part of one slice** | Chosen. Each is a replace whose name determines its content. The splitting code went away. |

One estimate sizes parts and fragments. It falls by a quarter at each interruption, and rises with each success. These are the simulated links of the old tests, without pipelining.

| design | use of 100 Mbit/s by 20 MB (at least 0.8) | bytes moved, reset every 400 KB (at most 1.5) | with records of 250 KB, every 1.15 MB (at most 1.25) |
|---|---|---|---|
| 4 parts in flight, splitting | 0.63 | 1.36 | 1.20 |
| fragments | 0.69 | 1.43 | 1.14 |
| the last slice does not wait for the parts | 0.70 | 1.43 | 1.14 |
| the index append beside the checks, and parts sized for one round trip less | 0.79 | 1.41 | |
| parts start half a latency apart | 0.81 | 1.44 | |
| 6 parts in flight | 0.85 | 1.44 | |
| the estimate rises by 1/32, not 1/16 | 0.85 | 1.38 | 1.29 |
| a record that is large for the link goes alone | | | 1.29 |
| **3 parts until one has arrived** | **0.82** | **1.38** | **1.18** |

**Wrong guess:** that large records in flight together caused the 1.29. It was the first window, sent before anything was known of the link.

## Round trips

| warm small push, alone, 40 ms | seconds |
|---|---|
| format 2 | 0.19 to 0.21 |
| format 3, first version | 0.18 to 0.23 |
| the agent takes the reply to the witness; the second server's batch waits briefly for the first one's witness | 0.14 to 0.15 |

The test on a simulated clock had counted 3 round trips from the start. It stopped its clock before the session closed, which waited for the witness. Only the real program showed that. Not waiting
then exposed a race in the agent, which dropped requests that it had not relayed at the first reply that it could not deliver: 3 of 8 parallel runs of the test lost an append, and none with the fix.
A direct connection still waits, since sshd may discard what precedes the end of a connection. I did not test that.

The server's clock comes from a stat behind the slice, so no barrier is needed for it. The trailers of the push's slices are read behind the entry, in its batch.

## What the tests found

`TestEveryFaultAtEveryRequest` injects eleven faults at each request of four scenarios, on a single server and on each of a pair: about 1,900 cases with `-all-faults`. It found nothing, so I checked the tests by twelve mutations.
Nine failed at once. Two needed new tests: a readable but unacknowledged upload, and an entry on the second server after a refusal by the first. The last, an append to a pack after a failed one, only wastes a transfer.

Other sources found the real faults:

- **The simulation:** a head that a fetch had merely seen on both servers counted as saved, and a restore between the upload and the entry went unnoticed. I had checked the links before the entry, and trusted the own slice.
- **An old test:** a push that saves only an earlier commit of an unsaved upload must read it back too.
- **My port of that test:** the commits that a push sends again were missing from its own record of the upload, so a second restart dropped them.
- **A short pack** looked long enough, because the push's own displaced append had extended it. So the check compares the trailer, not the size.

## Measurements

A shared machine with a load of 35 to 100 on 32 cores, and 8 cores for each run, so the counts are firm and the times are not. `bkv-bench storm --format F --warm --pushers 100 --packet-link standard`.

| | format 2 | format 3 |
|---|---|---|
| round trips; fsyncs of OpenSSH | 4; 9 | 3; 6 |
| bytes read by a small push among 100 | 42 to 47 KB | 3 KB |
| small, p99 of rounds 2 to 4 of one run | 0.66, 0.66, 0.70 s | 0.44, 0.55, 0.52 s |
| standard, p99 of the second rounds of three alternating runs | 1.10, 1.04, 1.07 s | 0.85, 0.84, 0.95 s |
| the same, first rounds | 1.23, 1.12, 1.21 s | 1.24, 1.06, 1.42 s |
| with `--connection-fault-rate 0.05`, both rounds | 2.78 to 3.27 s | 1.46 to 2.95 s |
| the slowest of those | 4.44 s | 4.27 s |
| 900 MiB to a local pair, one run | 1.6 s | 1.6 s, 212 MiB |
| 2 million values of 60 bytes, two alternating runs | 14.4, 12.4 s; 428 MiB | 14.0, 12.3 s; 300 MiB |
| `push --tags` with 10,000 saved, in process | over 120 s in 0.4 | 0.16 s |

No push failed, was lost or was falsely partial, also with a dying server, with killed and paused writers, and over HTTP with aborts. The faults were those of the proxy, whose black holes still acknowledge: their detection
dominates both formats. The machine lacks `nft`, so **target S0, with 300 pushers and packet faults, is not measured.** Neither is F1.

The small values first took 15.5 s against 9.1, at a lower load. The count for `max-push-size` was a second walk, of 30%. A clone whose whole store is below the limit now omits it. One walk serves both servers, so the push takes
two thirds of the CPU time, but on one core: an idle machine may still favour format 2. Its heap stays below 170 MB, and the resident size exceeds 256 MiB, probably by the mapped index.

## What the ported tests found

[ported-tests/push-and-upload.md](ported-tests/push-and-upload.md) lists them. Many had passed or failed on format 3 only because their hooks saw appends and reads, and no replace.

| fault | fix |
|---|---|
| A push exited 0 although it could not rewrite the corruption that its clone knew | The rewrite is a round of the push, after the entries, and fails that server |
| A push exited 0 over a lost tree node that only its clone had | `checkLostNodes` sends the node with what else its commit lacks, or refuses. It reads back all that this commit adds |
| Commits that were sent again linked to the discarded upload | They link to its bases. Until a verdict, each attempt discards the new upload too, since only a new move makes that reachable |
| After a new snapshot, the early upload replaced the clone's record of one that an accepted move named, which was then never read back | An upload that an entry may reach stays until it is saved |
| The read-back of an interrupted push counted for a week, even if it was complete | It ends before the first entry |
| A new tag failed if the second server was stale or could not write | It is partial, as in 0.4. With a second server that is down it fails, also as in 0.4: the first may have lost that name |
| A lost partial push returned without its tags | A seen tag returns if its name is free and a missing head contains its commit. The order of the moves would have been exact, but a fetch of the branch alone overwrites it |
| Maintenance never ended if no connection outlasted a run of the index | It is written in pieces, as in format 2 |
| A change of URL forgot a failed fsync | That finding belongs to the directory |

### Failures that do not depend on size

30 MB over HTTP with 10% aborted requests, 5% lost replies and 1% stalls, on a loaded machine. The estimate settles where one write in ten fails, so at 15% it fell to 4 KiB.

| design | seconds | bytes moved, reset every 400 KB (at most 1.5) |
|---|---|---|
| format 2 | 1.1 | |
| format 3 before | 30 | 1.40 |
| ignore an interruption that follows a success | 23, 30, 22 | 1.39, but 1.32 for large records (at most 1.25) |
| likelihood ratio of a constant failure rate to a proportional one, threshold 3 | 2.0, 3.0, 1.6 | 1.54 |
| **threshold 6** | **4.1, 2.4, 2.5** | **1.39** |
| threshold 10 | 4.4, 7.6, 3.4 | 1.39 |

**Wrong guess:** that the appends of parts drove the limit down. The fragments did, once a record exceeded twice the limit. With a memory of 100 writes, 2 of 20 seeds of the unit test then stayed
at the minimum, where sizes do not vary and the evidence decays. The memory is now 500 writes, and three consecutive failures always lower the limit. That made the case with resets move 1.62 to 1.65 times its bytes in 2 of 3 runs.
A reset fails all writes in flight, so the evidence now counts only while less than 30% of the failures follow another. The table predates these changes.

## Open

- A fragmented slice is not resumed within itself after a kill. Parts are.
- On a link of 20 KB/s without pipelining, concurrent appends can pass for stalled, and are then sent again as side files.

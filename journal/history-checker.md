# Checking recorded histories

## Problem

The simulation runs the client against a model of a server. Real processes, sockets and disks needed
a check of their own, written from the promises and the command line, without reading the protocol.

## A model for one server's branch head

A killed push may land at any later time, and a `sync` publishes merge commits that its caller never
sees, including other clients' heads.

| option | result |
|---|---|
| Each unknown outcome is a write that never returns | Not built. Hundreds stay pending, the search is exponential in them, and a `sync` has no known value to write. |
| A register that only advances; where each head came from is checked apart from porcupine | Passed with 16 clients. With 48 clients on one branch (767 accesses), porcupine reached its 60 s timeout on each server: a `sync` can last a minute, and the search tried every subset of the concurrent writes. |
| The same, with each write placed at its return | The whole record of 11,180 operations is checked in 1.5 s. The verdict is the same, because a write always succeeds and only adds requirements. **Chosen.** |

Values are checked without a merge implementation. Every write is unique, and outside the deliberate
conflicts each key has one writer, so a commit must hold the newest write among its ancestors.

## Where the checker was wrong

| report | correction |
|---|---|
| `pull` exited 7 after the `sync` that would have created the branch was killed | Exit 7 is now a read of an absent branch, and is a violation if a push to it had been saved. |
| Exit 2 from a client given only a server whose disk had been emptied | Permitted only for that server and until its repair ends: the client cannot tell it from a wrong URL. Exit 0 with no branches is still a violation. |
| A read exited 0 after the warning that one server was "not used" | If the reason is lost data, the client has compared both records. The read then has no excuse for a missing push. |
| After a disk loss, a fetch showed the client's own lost partial push, and a listing did not | A remote branch does not move back, so that fetch is left out of the server's register. It must still contain every saved push. |
| Any push that overlapped a loss could be absent from that server. Without a manual repair, a loss lasts for the whole load | Only a push in progress at the moment of the loss is excused, and only until the next `maintain`. |

## What the workloads found

No record has shown a lost commit, a wrong value or a stale lock. They did show these problems.

| finding | how |
|---|---|
| Numeric CSV was stored uncompressed (ratio 0.986; 0.469 with entropy coding of all literals) | The floor sent 1.86 MB for each standard push. |
| A refused push from a lazy clone took 116 s | Durations in a record of 48 clients, on a branch with many merges. |
| `sync` on a branch under sustained contention and faults: p90 of 21 to 52 s, and up to 153 s | The same, and a record of 72 clients. |
| 989 of 3,000 simultaneous pushes failed, while the floor had no failure | Connections used all 20,000 descriptors of each server, so it could open no file. On one machine with a limit of 1,000, 300 pushers retried 7,590 times but none failed. |

## Starting a storm

Starting processes one by one would spread the start and lower the peak. Each is instead forked as a
shell that blocks on a shared pipe and then calls `exec`: 300 trivial commands all exit within 0.11 s
of the release, and 20 machines release within 19 ms of each other. The floor's files were first
deleted after each round; on ext4 without a journal, deletions slow later file creation, which costs
a push more than the floor, so they are now deleted at the end.

## Mixed builds and recovered heads

Two mixed histories failed on 866b40f, and neither was a fault of the new build.

| report | cause | correction |
|---|---|---|
| `recovered/TAG-HASH` was never sent | The checker knew only recovered branches. | The commit must have been sent as that tag, and not refused. |
| The intact server was reported as stale | After bit rot, `repair` ran the build of a random clone, and the record did not say which. That of c79c3ca knows no substitutes, and flags a healed server. | Each command records its release, and only the new build repairs and verifies. |

With their flags and seeds, both now pass, with 3,327 and 4,263 operations. A seed does not fix the timing, but the
first again had a recovered tag. A history with half of the clients on e58a721 and `--self-heal` passes too (2,451).
An earlier run hung for ten minutes in a lazy `pull`: a dial that was cancelled as it connected never returned.

## A watcher's status is not a read

On 70bdbc10, a history with `--sftp --agents --with gc,copy,dates,patterns,services,partitions --disk-loss --bit-rot` and the seed 3094211057
had one violation of `saved` in 2,971 operations: "sync 1445 (client c10): main is at 4c5f0380, without f595aa21, which sync 1396 had saved".
Operation 1445 is no command. c10 runs a watcher, and the recorder writes the time from the replacement of a file until `status` says `saved` as a sync.

| second | event |
|---|---|
| 39.107 | 9a873cb7 is saved as `main`. The next sync of another client starts at 40.214. |
| 38.346 to 39.446 | The watcher imports 436ce69a, which starts a sync. |
| 39.446 to 42.228 | **The watcher is paused.** The recorder stops waiting for that commit at 41.120. |
| 40.214 to 40.615 | Sync 1396 saves f595aa21, a child of 9a873cb7: exit 0, status `saved`, no warning. |
| 41.148 | The recorder replaces a file, which is the start of operation 1445. |
| 42.228 to 42.329 | The import job, which runs beside the sync, commits that file as ccdcf9c1. |
| until 42.876 | The sync merges ccdcf9c1 with 9a873cb7 into 4c5f0380. Then ba601592 merges that with the remote's head, and `status` says `saved`. |
| 44.850 | c10 is at e52af6e1, which has both f595aa21 and 4c5f0380. |

Nothing was lost: every later read of `main`, and both audits of each server, have f595aa21. The repair of bit rot on server 1 ran from 19.493 to 48.334, and
the only disk loss came at 51.352. The merge with 9a873cb7 shows that the sync had pulled before its offer.

The record lacks the watcher's log, so the time of that fetch is inferred: 9a873cb7 was the head when the pause began, and was at least five
pushes old when it ended. `TestSyncSavesCommitMadeAfterItsFetchAndKeepsConcurrentPush` gives the same graph and status without a fault, by a push and a commit after the fetch has read the head.

The checker requires of this operation, as of a `sync` command, that the local head has every push that was saved before its start. The manual promises
that of "every fetch that starts later" ([guarantees.md](../docs/guarantees.md)). `status` "contacts no server", and `saved` is "true if the branch on every server is known to contain
`commit` durably" ([unattended.md](../docs/unattended.md#monitoring)), which held. An offer before the pull can cause the same report without a pause, since its commit is saved before the fetch.

The checker is unchanged, and still rejects this record.

| replacement | assessment |
|---|---|
| Check the status only as a saved push | Weaker: nothing would check a watcher's reads. |
| Also record each `synced` line of `sync --watch --json --verbose` as a read that starts at the previous line | Sound, but it starts up to an interval too early, and so is weaker. |
| The same, starting at the line's time minus `duration_seconds` | A pause between the two readings of the clock gives a false report. |
| The same, with the sync's start time as a new field of that line | **Proposed, not built.** Each successful sync of a watcher is checked exactly like a command, also one without a new file. |

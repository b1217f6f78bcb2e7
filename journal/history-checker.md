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

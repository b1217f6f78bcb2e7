# Steps that always make progress

## Problem

3,000 watchers never filled an empty server (FL1), one watcher checked its own copies 4,108 times (SL3), and a restore made every lab log in to the intact server (FL2).
A step's only progress was files, which the next client had to find again, and its planning alone could exceed its time limit.

## Decisions

| question | options | choice |
|---|---|---|
| What is a window? | a fixed number of moves; the moves of a few refs; the oldest moves that the link copies in 10 s | The last. Refs link to each other, so only the order of time bounds a closure. A small fixed window would give each slice a file and an entry of its own. |
| How large is an upload in parts? | read the headers first; stop inside the window | Stop inside it. The oldest slices go first, and a stop appends the complete moves. A killed client loses one window. |
| How is the planning bounded? | one ref after the other; a stored plan; a time limit | A time limit from a random ref on. A move that links to an unplanned ref waits, since a walk would copy that history at one slice per round trip. |
| When has a moving ref been caught up? | at the source's last move; at any head since the snapshot | At any such head, which has every saved move. `buckets/caught-up` stores the goals and the finished refs. It is only a hint, so the last step reads those records again. |
| Who logs in? | everyone; whoever reads a free lease; whoever reserves it | A command reads the lease, and a watcher also reserves it. Reservations for commands too would keep the labs in containers from counting their unserved requests. |
| When is the lease released? | after each step; after the series | It stays while a copy lasts, and for the first 8 s of a transfer ([30 s let a slow watcher block the others](bugs/0.5/RH2-yielding-watcher-keeps-the-lease.md)). Otherwise busy watchers took it in turn, and each began with the shortest overlap. |

## Figures

Each is one run on a machine that other tests kept at a load of 30 to 55, so trust the counts more than the times.

| case | 9dcd9345 | windows | and the pacer, with longer steps |
|---|---|---|---|
| 16 busy watchers, 1,000 refs, 400 ms, OpenSSH: files copied | 123 in about 180 s | 263 in 183 s | all in 92 s |
| `repair --quick` of the same | about 180 s | 183 s | 61 s |
| one watcher, 300 pushes of 1.1 MB, 150 ms, HTTP: until in service | 366 s, 1,667 checks of copies | 156 s, no check | 73 s, no check |

The first column is that of the independent check. Six watchers with imports filled a server over OpenSSH at 150 ms. Afterwards a clone of that server alone had every value.

| store | faults | in service after | rate of the copy | largest watcher |
|---|---|---|---|---|
| 2.4 GB, 2,400 pushes; 12 MB in transit | none | 492 s | 5.2 MB/s | 33 MiB |
| 2.0 GB, 2,000 pushes; 22 MB in transit | one server's connections killed every 25 s; the holder killed; the disk rolled back by 0.4 GB; 30 files and 3 records deleted | 811 s | about 6 MB/s between the faults | 41 MiB |

With 1,200 copied pushes whose entries were deleted, a watcher at 280 ms returned the server in 129 s, and in 167 s after eight more pushes. It wrote no file twice. On 9dcd9345 the first took 77 s and the second
never ended, so small windows make that state, which they no longer produce, slower to leave.

The target is 6.25 MB/s, half of the link, so it is missed without faults in the first row, and unmeasured without them in the second. A killed holder costs one lock timeout.
A step that also does the other work paused the copy for 50 s, which is why only one in eight does. No fill of 20 GB, and no fleet, has been run with these changes.

## What failed

- **The pacer was the larger half.** With windows alone the watchers were still slow. A copy takes about ten round trips on an idle link, which exceeded the pacer's target of 1.5 s, so it kept 16 files in transit.
- **Marking finished refs was not enough.** With steps that stop at once, a ref that kept moving was never finished in a step. Hence the goals.
- **Keeping the lease after every yield** made a step outlast an outage with its lease. It is now kept only during a copy.
- **Stored positions are stale evidence.** A member can lose more behind one, so each has a check before the return: the records of `caught-up`, and the digests of the compared directories.
- **After a rollback of the target,** the copier still counted its earlier copies, and left 0.4 GB to the slower comparison of the listings. It now forgets them when a head is unexpected.

# Scheduling maintenance

## The problem

Three faults had one cause: a step ran wherever it happened to be started, for as long as it took.

- The watcher ran steps between syncs. At 1 Mbit/s an index merge left a 200 B commit unsaved for minutes.
- Every chosen client began the same merge.
- A container killed the detached step, so no checkpoint was ever written, and nothing said so. In a Go
  program the opposite held: `Close` waited a minute for a step against a stopped server.

## Results

One run each, old and new at the same time on a loaded 32-core machine, through a shaping proxy. The changes
were measured together, not one by one.

| case | c79c3ca | now |
|---|---|---|
| watcher at 1 Mbit/s and 300 ms, a commit every 5 s, 4 MB merge due: oldest unsaved commit in 120 s, sampled every 5 s, HTTP | 105 s | 0 s |
| the same over SFTP (the first figure is from the commit before this change) | 100 s | 5 s |
| bytes that the HTTP watcher uploaded | 8.0 MB | 0.25 MB |
| ten such clients start a step at once: uploaded | 70 MB, unfinished after 100 s | 0.07 MB in 16 s, without the merge |
| then the ten at 100 Mbit/s: uploaded | 35 MB | 8.6 MB, one run for each server |
| 150 pushes, each in its own PID namespace: largest empty fetch | 89 KB | 17 KB |
| slowest of those pushes, at 20 ms | 0.29 s | 1.17 s, with an inline step |

In the watcher's case the size limit keeps the merge from starting, so that case says little about yielding.

## Decisions

**Cancel, not pause.** A paused request looks like a dead server to the retry timeout and to the pair's
monitor. Steps were already safe to kill. A step polls the clone's transfer lock, so one mechanism serves the
watcher, the detached process and the goroutine. With a fixed threshold, a clone that syncs every few seconds
would never finish a step, so the threshold doubles.

**Measure with the reserve file.** A push of 200 B gives no rate, and a stored one goes out of date when a
laptop moves. Every server has the 256 KiB reserve. The cost is real: while a large merge stays due, a slow
client reads it from both servers in each step, most of the 1.9 MB that the watcher above downloaded. It
measures only the downlink; a slower uplink is covered by yielding.

**A lease of claim files.** An exclusive mkdir needs a second protocol to take over an expired lease, and a
repeated mkdir cannot tell its own directory from another's. With one file for each claim, the claimant's own
file gives it the server's time. Where two files have the same time, which is always so if file times have
stopped, the time in the name decides. A wrong clock then costs duplicate work only. The checkpoint is outside
the lease, because a refill can hold the lease for days.

**Two tests for overdue.** The record's tail shows that the whole fleet's steps are lost. It shows nothing when
both servers are stale and nobody can push, so each clone also counts its requests that no step has served. The
count needs no clock. In a burst the tail is long on purpose, so a contended push also requires it to be old.

**No inline step on fast links.** That special case hid the background path from every test on loopback. Tests
that change a server's files now turn background steps off.

## Not done

An inline step does not wait for the lock timeout. If every client is a container and the server's file times
have stopped, abandoned bytes stay until `maintain` or `repair`. A slow client can hold the lease while a faster
one would heal sooner.

# The speed of healing

[format-3-healing.md](format-3-healing.md) has the design. This note has its measurement by `bkv-bench heal`, and what that changed.

## Setting

Stock OpenSSH behind a proxy of 40 ms and 100 Mbit/s for each connection. The stores are in tmpfs, so an fsync is free. They have 300 branches without merges, generated four at a time. Eight labs push throughout, each
with a new login: p50 0.67 s, p99 0.70 to 0.75 s. The runs had about four of 32 cores, on a machine whose load is in parentheses. **Each figure is one run,** and old and new did not alternate.

**Roofline.** A fill downloads and uploads each byte once, in parallel: 12.5 MB/s. That is 158 s for 2 GB, 27 minutes for 20 GB, 33 hours for 1.5 TB, and 14 days for 15 TB. `rsync` reaches 97% of it over one link (109).
The logins, the admission, the entries and the comparison of the listings add about 9 s at 300 refs. With the link saturated, 2 GB could thus reach 95%, and four clients 3.4 times that.

## Attempts

| change | how it was found | before | after |
|---|---|---|---|
| The pacer takes small steps near its target | A count of the runs in each stage swung between 18 reading and 1 writing, and the reverse, every 8 s. Tripling the capacity started a convoy | 390 MB copied in 36.1 s (52); the link needs 31.5 | 34.3 s (65), of which about 2 are the start |
| A window is at least half full | At 20 GB, four clients were no faster than one. The window ends at the first unread move of any ref, so refs that moved one after another gave windows of four refs | 20 GB: 9.8 MB/s for one repair (33), 13.9 for four (47) | `remote copy` of that store, from 30 to 75 s: 11.8 and 47.5 MB/s (50). The first window takes 22 s to read |
| The packs of a directory are compared at once | 100,000 hard links to a small pack have the listing of 1.5 TB. 20 GB has one pack in a directory, and hides it | return to service in 124 s (136) | 34 s (137) |
| Small unsaved uploads are read back in batches of 2 MiB, not of 8 | The slowest push was each lab's first saved one | 3.2 s after 100 partial pushes | 1.8 s |

I expected the loss of the fill to be round trips in each run, such as the new reader's small first window. It was the controller. I also expected the fill beside the servers to need work, after 60% of rsync in one run (126). Six others, three of them on 390 MB, gave 107 to 197%.

### A lab's first saved push

After a short pack on 60 MB, these pushes took 1.9 to 2.25 s (96), against 0.7 s otherwise. They now take 1.6 to 1.85 s (114). The gains are round trips, counted in traces.

| change | round trips saved |
|---|---|
| Up to 256 missed moves are read in one request, instead of a search and growing reads | 6 |
| A push takes no lease for up to 256 KiB | 3 |
| It then also copies without a search for earlier copies, and so may store those bytes twice | 4 |
| A session remembers the range files that it has found or written | 2 |

## Results without the hash before a return

| case | 2 GB | 20 GB, with only the first change |
|---|---|---|
| fill, at the start | 188 s, 84% (113) | |
| fill | 181 s, 88% (175) | 78% for 150 s (33) |
| four clients, at the start | 58 s, 3.2 times (80) | |
| four clients | 63 s, 2.9 times (221) | 1.4 times for 150 s (47) |
| the same two after 13,800 small pushes, with 900 refs | 87% (39); 2.5 times (43) | |
| fill on the first server; `rsync` from there | 9.8; 10.5 s (45), and 15.8; 18.7 s (170) | 61 (51); 120 s (66) |
| short pack | 21 s (118) | 27 s (106) |
| a backup that lacks 88 MB | 20 s (112) | 26 s (140) |
| 13,800 missed pushes, by the labs' steps | 18.5 s (63) | 22 s (132) |
| share of a pass for the labs' daily limits | 17 days for 600 labs and 1.5 TB, extrapolated (161) | no valid run |
| a full `repair` on local paths, for each server | 134 MB/s (177) | 604 MB/s (58) |
| `remote copy` | 87% for 60 s (134); a repeat beside pushes, 4.3 s | |

A repair had at most 202 MiB of anonymous memory. The labs overshoot their scrub limit by a batch, and an exact limit would give 19 days.

At the 94% of its steady state, less the reading of windows, 1.5 TB would take 35 to 37 hours, and 15 TB 15 days. A return to service would take about a minute at 1.5 TB, and ten times the listing at 15 TB.

## With the hash before a return, and the inventory

[performance.md](../docs/performance.md#healing) has these results, at loads of 30 to 100. The 20 GB store took 15 minutes to generate, so its copies ran in a changed workload that reused it, with 908 refs, and omitted the refills between the cases.
Every value was checked after the last fill. At 20 GB none was checked directly after the short pack, the backup and the outage, which ran a few commits earlier.

The hash adds 11 and 19 s at 2 GB, and 10 and 20 s at 20 GB, to the short pack and the backup. By calculation it needs 11 and 18 s. Ten times the store adds 4 to 7 s.

### The fill

A trace of a fill of 448 MB, whose bytes need the link for 35.8 s (load 75 to 90):

| phase | before | after |
|---|---|---|
| logins, admission, fences, and the first window | 4.0 s | 3.9 s |
| the copy, at 97% of the link after a slow start of 2 s | 38.7 s | 38.6 s |
| the entries, and the other direction | 1.1 s | 1.2 s |
| the listings, and the slices of the partial pushes during the copy | 2.8 s | 1.6 s |
| the return | 0.2 s | 0.2 s |

Each batch of 128 directories copied its missing slices in about 15 round trips, while the next batch waited. A repair now takes 1,024 directories at once. At 2 GB the fill went from 188 s, 88% (150), to 182 s, 91% (41).
The trace explains only 1.2 s of that for 300 refs, and the loads differ, so the margin above 90% is within the noise.

**Roofline.** With 97% of the link and the remaining 9 s, 2,075 MB need 180 s, which is 92%. Four clients need 43 s and the same 9, which is 3.2 links. They took 64 s (89), and 90 s before the change (87 to 150).
I have no trace of the other 12 s. Clients that pick the same run near the end are a guess.

At 20 GB one client copied 11.9 MB/s, and four 48 MB/s. But all four stood still for about 20 s at the start, and for 30 s after each window of 4.7 GB, in which each appends the same entries and reads the same next window.
By calculation a whole fill thus reaches 88 to 90% with one client, and 2.9 links with four. Reading the next window during the copy would hide most of that. It is not built.

### The first saved push

| change | round trips saved, by the trace |
|---|---|
| The catch-up of a push begins with the records that the push has just read | 2 |
| It reads `absent` beside the moves | 1 |

The slowest push after that fill went from 1.83 to 1.64 s, and after a short pack on 2 GB from 2.09 (45) to 1.54 s (48). The usual p99 is 0.70 s, of which the login is 0.5, so the target leaves 17 further round trips.
A traced push had 23 before these changes. The others that could go are the second read of the missed moves, the list of range files, two reads of the target's record, and the upload, which could run beside the copy.
That would reach 15, in a push that has missed one run. After a fill or an outage the slowest took 2.1 to 2.5 s, probably since it also reads back up to 100 partial pushes, or shares the machine with the healers.
A last catch-up before the return would not help here: each lab pushes every 1.7 s, so it would still have missed one.

### The scrub

The workload printed 42 days, after 17 before. It counts only the second server's pass, and in this run the first server's was due too. The two cursors show at least 775 MB hashed for limits of 1,000 MB, which gives about 25 days.
New inventories of 20,000 moves take about 8% of those limits by calculation, which is 0.7% of a pass for pushes of 300 KB. They also hold the pass at 0% for 20 s, and the workload took that for the end in another run.

### 20 GB on 075fb360

One run of `--cases short-pack+backup+outage,scrub-near,scrub`, pinned to 3 shared cores. The usual p99 was 0.69 s. All three checks of the values passed.

| case | result | p99 of the pushes | load |
|---|---|---|---|
| short pack | 39.8 s | 1.76 s | 49 |
| backup | 46.4 s | 1.56 s | 56 |
| outage | 26.4 s | 2.58 s | 62 |
| full `repair` | 62.4 s, 321 MB/s for each server | 0.85 s | 52 |
| scrub | no valid result | | 14 |

After the backup's return to service, I ran `maintain` on local paths for 100 s to shorten the rebuild of the indexes. That was outside the timed parts, but it hashed 97% of the second server before the first check.
The scrub's cursor stayed at 0 bytes for the 80 s until the workload ended. Steps over HTTP at 40 ms, of which I interrupted two after 100 s, were still extending the inventory after four more minutes, at a load of up to 140.
So a new inventory delays the hash by minutes at 20 GB. I did not see it end.

## Open

- **Pushes miss twice their usual p99** after a return, and **four clients miss three links.** See above.
- While a server is empty, a push logs in to the two servers one after the other, and takes 1.15 s.
- A return after a loss writes each ref's last slice again: 90 MB here, and at 3,000 labs ten times that, which alone exceeds a minute.
- After a fill or a restore without `buckets/`, `repair` rebuilds the object, ancestry and key indexes: at 20 GB, 95 s beside the servers, and 16 minutes over the link. The server is in service meanwhile. Copying the other server's indexes would avoid that.
- The case `scrub` of the workload should add both passes, and wait for the inventory.

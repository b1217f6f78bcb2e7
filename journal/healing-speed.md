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

## Results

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

## Open

- **Pushes miss twice their usual p99.** During a long fill the p99 was 1.06 to 1.5 s. But each lab's first saved push still adds about 25 round trips, where the target allows 16:
  9 read records, 1 reads `absent`, 5 make the copy, 3 read back, and the upload waits for the copy.
- While a server is empty, a push logs in to the two servers one after the other, and takes 1.15 s.
- A return after a loss writes each ref's last slice again: 90 MB here, and at 3,000 labs ten times that, which alone exceeds a minute.
- After a fill or a restore, `repair` rebuilds the object index from the tables: 130 s at 20 GB. The server is in service meanwhile.

# How soon maintenance finds damage

## Problem

Format 3 hashed a server once a week, and compared the listings once a day. Release 0.4 was quicker for any store that it could read in that time:

| | release 0.4 | format 3 before | now |
|---|---|---|---|
| hash | a second in each step, at most 1 MiB/s for all clients; 160 to 400 days for 1.5 TB | weekly | a pause of 1 s for each MiB of the last pass, at most a week |
| listing | every sixteenth step | daily, without the packs that the target had no file of | after 16 times its own cost, at most a day, with those packs |
| status | every pack against the checkpoint | 8,192 moves | also the listings of a pair against each other |
| full disk | truncated every uncommitted byte | torn slices only | also deletes the packs that no move reaches |
| offsite copy | none | never hashed | scrubbed by `remote copy` |

The simulation hid the first row: no schedule lasted a week, and its `verify` told the healer what to rewrite.

## Decisions

| question | options | choice and reason |
|---|---|---|
| When is a pass due? | a shorter fixed interval; a pause that follows the last pass's bytes | The bytes. No interval fits both 4 MB and 1.5 TB. The rate is that of 0.4, so 1 GB pauses for 16 minutes, and the week applies from 630 GB. The price: a clone of a small store can now use its whole daily limit. |
| From when does the pause count? | the start of the pass; its end | The end. On a slow link a pass outlasts its own pause, and `maintain` would never be idle. |
| What paces the listings? | the same rate; a sixteenth of it; a sixteenth of the hashed bytes | The hashed bytes, while a hash pass runs. By calculation, ten clones have 2.7 GB a day, and listings at 64 KiB/s on each of two servers would want 11 GB, so the hash would starve. |
| Does `maintain` follow the cost? | always; up to 256 refs | Up to 256 refs. It has no byte limit, and must read at most 1 MB when a fleet's remote has nothing to do. |
| How is a vanished pack told from an abandoned upload? | walk all moves; store the packs of the last listing; copy both | Copy both, within `min-free-space`. The walk grows with the history. A stored list misses each pack that is newer than it. An upload goes to both servers anyway, unless one is down. |
| What does the status say of such a pack? | `lost`; `behind`; walk all moves first | `behind`, with `missing_bytes`. `lost` would take a server out of service for an abandoned upload, and monitoring runs the status every five minutes. |
| What limits the scrub of a copy? | a clone's 256 MiB a day; none; its own default | 64 GiB a day and 10 minutes a run. The copy has one client, which would need 15 years for 1.5 TB at 256 MiB. The usage is stored on the copy, as the command needs no clone. |
| When does a step delete whole packs? | daily; on a full disk | On a full disk, and never after a loss on every server. A collection makes each client send its unsaved uploads again, and 0.4 kept the parts of a large upload for good. |

## The four seeds

| seed | cause | fix |
|---|---|---|
| 7000000300249 | Only `maintain` and `repair` looked at uploads without a move. | A bounded step does so at the end of a pass, within its limit, while the records have at most 1 MiB. Beyond that it still takes `maintain`. No saved data is in such an upload. |
| 7000000300914 | It was listed as a diverged partial push, which was a wrong guess. A push had started again between the servers, so they had one *saved* head in two slices. Neither slice had a second copy. | `adoptPeerSlice` follows the broken move by the other server's. |
| 8000000301471 | Two copiers appended the same two moves of a salvage, as they compared only heads. The repeated ones had higher sequences, and superseded a later salvage on both servers. | `appendMoves` also compares the slice and the sequence. |
| 7000000000208 | The check of earlier entries runs at the start of a pass, which was a week away. | The shorter pause. |

These seeds were read, and not replayed with the fixes, since an earlier scrub changes every later request. Each has a directed test that fails without its fix.
`checkMaintenanceAlone` now requires four steps of a new clone to heal the pair before any `verify`.

The earlier scrub also shifted the seeds, which showed three more cases:

| seed | cause | outcome |
|---|---|---|
| 7000000000179 | Both members were stale, and one lost a pack after its hash. The copy stayed blocked, and the status showed no missing commit. | `discardCleanPass`. The replay passes, and first differs there. |
| 8000000510106 | A repair without any member or snapshot panicked. | It skips the clone's heads. Replay only. |
| 7000000500080 | A side file had bit rot, and the data file an intact copy that was never synced. The scrub read that copy. | Open. The simulation never writes such bytes back. After a power loss, the next pass copies the slice from the other server. |

## Not done

- **A torn append still waits for the next step.** In 0.4 an uncontended push listed the locks. That read grows with the fleet, since each clone now keeps its pack open.
  Starting a step whenever the last push is older than the lock timeout would start one in every client of a storm, as all read the same witness file.
- **A complete upload in a pack with saved slices is never freed.** Invariant I2 permits only the truncation of an incomplete slice.

[inventory-and-gaps.md](inventory-and-gaps.md) has the later changes to the listings and the status, and the fix of two simultaneous salvages.

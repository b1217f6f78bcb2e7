# BRANCH@{DATE} under wrong clocks and restores

## Problem

The answer was the newest move whose author's clock preceded DATE. One backdated push changed it for every clone, a stale server
was read like any other, and a repair replaced many moves by one. Each gave a wrong value with exit 0.

## Clocks

| option | why not, or what it gives |
|---|---|
| clamp times to be monotonic | one clock that is a year ahead dates every later move a year late |
| date entries by the server's clock | a server's clock may be wrong or stopped, and old entries stay as they are |
| a vote among clocks for each candidate (Marzullo) | two labs with the same wrong zone outvote a right server |
| record both times, and keep an interval | chosen |

These were reasoned through, and only the last was built. A push already reads the time of its pack file in the size check, so the server's time
is free. It is stored in the push ID, which old clients treat as opaque. A push without an upload writes and reads an empty file
concurrently with its first two round trips. For old entries, the time of a pack file dates its last entry, and that offset is assumed for the rest.

Only times on which a client and the server agree settle a dispute. The first design also let the reader's clock do so. That fails in the commonest
case: the machine with the wrong clock reads its own push, and eliminates the server's right time.

A reader's clock that is ahead looks exactly like an idle remote, so a relative date writes the same empty file. Without write access the current
time is only known to lie between the newest entry and the reader's clock. `now` needs no clock.

## Gaps

A move ends a gap if it is a copy, is made under a stale flag, or is flagged by its push as catching the server up. That flag was necessary: in
one record, a push after an outage looks like any push of several commits. Jumps in the quoted position of the other server were considered
instead, but barriers and old quotes make them too noisy. A loss is a gap even if the branch was not copied afterwards. A recovered branch shows
a gap after the head from which it forks, which on a single server is the only sign of where a restore went back to.

## What the property test found

It runs pushes, outages, backups, restores and repairs on three machines with random clock offsets.

- A record whose restore had reset the file times gave a certain and wrong answer, and overrode the other record, which showed the
  disagreement. A record now prevails only with a time that was compared with its server's.
- `repair` replaces `format`, whose time then hid every older pack's. The creation time now comes from `claims`.
- Three agreeing clocks overruled the server, and `bkv repair` counted as a third machine. Five failed in the same way, so
  that rule was [deleted](deletions.md).

# Copies of a remote

## Problem

A third copy needed a full clone: 1.5 TB of local disk, and a push of 3,000 branches that lost the reflog. No procedure led from that copy back to two servers that the labs' clones accept.

## Decisions

| question | options | choice and reason |
|---|---|---|
| What copies? | fetch and push through a cache; rsync of the files; the catch-up | The catch-up. A slice has one address everywhere, so it needed one flag: no write to the source, and no *is mirrored*, which says nothing about the destination. rsync checks no hash, and copies bit rot and a ransomed store over the good one. |
| What does a repeat read? | every record; the change feeds | The feeds, with cursors under the destination's `buckets/`. 3,000 branches and 10,000 tags would be about 20 MB a server each time. A repeat without news took 57 requests and 12 KB. |
| How is a destination pair filled? | both from the source; the second from the first | From the first. That is the ordinary catch-up, with its rules for tags and splits. It takes twice the time over one link. |
| How do clones accept a rebuilt pair? | the copy has the source's repository ID; the ID changes at the end; a setting names the predecessor | The setting `replaces-ID`. With equal IDs, one wrong URL lets the offsite copy retire a real server. A change of the ID is two writes, and a crash between them leaves two repositories. The setting also keeps the labs out during the days of a rebuild, when each would push back its whole history. |
| What is a date after the last copy? | the last head; an open `Loss`; a refusal by a setting | A refusal. The last head is wrong whenever the source has moved. A `Loss` needs an order above all copied moves before the first one is read. `--replace` turns the setting into a closed `Loss`. |
| What does `remote gc` do on a copy? | run; refuse during a copy; refuse | Refuse. A push survives a collection by new addresses, and a copy has none to choose. It would find the files of a killed run, and name them just before their deletion. A mark for the duration of one run fails with two runs at once. |
| What if the source has accepted a loss? | copy `absent`; copy only what the destination lacks | The latter. A slice that is listed as replaced is ignored by every walk, and the offsite copy may be the only one that still has it. |

## What was wrong at first

- **Any destination was accepted.** One run with a wrong source left its branches and a permanent `copy-of-ID` on the offsite copy. Later dates were then refused, and `--replace` made that source's clones accept the
  rebuilt pair. A used destination must now share an ID with the source. Replacing only the source's own IDs was rejected, since the offsite copy passes the wrong mark on. The cost is that a copy made by `push` cannot be continued.
- **The catch-up drops the older moves behind any move of a repair,** since that may go backwards. After a rebuild every lab has one, so a new copy would have had no reflog. A foreign target now keeps the fast-forwards.
- **I expected a `fetch` to push back after `set-url`.** It does so only at the old URLs, because a new one may hold an older copy on purpose. The guide has a row for each case.
- **The command had the general memory limit of 400 MiB,** and reached 316 MiB. It now has that of `repair`.

## A split source

Moves are taken from one server at a time. If both servers had one partial push, their sequences were consecutive, and the copy showed no gap. It answered with one side where the source refuses,
and before the second partial push with an older head than the source. Half of 12 random histories had such a date.

| option | outcome |
|---|---|
| Merge both records by time | A record has one head at a time, and must only fast-forward |
| A `Loss` in the snapshot | It refuses that time for every branch, and a snapshot holds 500 |
| A gap before each move that only one server has | Needs no other record, but refuses the dates of every outage |
| A gap where the other record has a move that this one lacks (chosen) | Reads the other server's entries for the copied range. The third option is the fallback while that server is silent |

The refusal begins at the last common move, so it is wider than the source's. A run that reaches one server leaves its gaps for good, also for upgraded moves, whose entries show no peer.
200 random histories, with copies during splits and outages, gave the source's head or a refusal.

## Tests

`TestCopySurvivesAFaultAtAnyRequest -copy-fault-stride 1` puts a kill, a lost request, a lost reply or the death of that server at each of the 234 requests of a copy to one server, and the 406 to 411 of
one to a pair. All passed. It has no power loss. A copy of 390 MB that was killed after 162 MB sent 228 MB more.

## Open

- The copy ignores `min-free-space`.
- `--replace` always records a loss, also for a planned move. `reflog` then warns that it may omit pushes.

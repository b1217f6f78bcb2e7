# The logins after a server's return

## Problem

When a server returned to 3,000 watchers of release 0.5, they needed 111 s until all syncs exited 0 again, and 76 s after an outage of both. The target is 60 s.
Each return had 7,000 to 8,000 connections, and 590,000 to 770,000 overflows of the accept queue.

## Roofline

A login costs sshd 35 to 50 ms, so 8 cores make 160 to 230 a second. One login for each lab takes 13 to 19 s, and two take twice that. A lab must also notice the return, and sync once.
The two servers work in parallel. So about 20 s is the limit, and it needs that no standby, race or maintenance logs in before the last lab has.

## The scaled run

150 watchers with a twentieth of the fleet's Zipf rates, 40 ms, an accept queue of 6, and each sshd limited to a quarter of a core by a cgroup. That gave 6 to 9 logins a second, or 120 to 180 at full size.
The old and new builds of a row ran at the same time, on a machine with a load of 50 to 130, so trust the counts more than the times. Each figure is one run.
The driver was a throwaway script. `bkv-bench watchers --external-faults` now takes the same measurements.

| seconds until every lab's sync has exited 0; connections that a server accepted until then | 5d267e08 | 0a59956a |
|---|---|---|
| the fleet starts | 68; 425 | 36; 177 to 207 |
| one server returns after 120 s | 85; 450 | 30; 169 |
| both do | 64; 335 to 340 | 31; 180 to 207 |
| SYNs during the first outage; overflows after it | 80,000; 7,190 | 42,000; 971 |
| most connections of a server, of which 300 are needed, before both fail | 381 | 305 |
| failed syncs after both have returned | 12 | 66 |

The last row is a cost. A lab now syncs as soon as either server has answered, and may still be in the other's queue. The login to that one starts its next sync.

On the cluster, with the first three changes below (22177015), all 3,000 labs were saved **22 s** after the return, and half after 9 s. The server accepted 3,800 connections in those 30 s, and its queue overflowed 54,000 times.

## What each change gains

| change | gain |
|---|---|
| One dial at a time for each server. After a slow login the standby waits, and concurrent leases share the connection. | |
| The agent dials for 1 s in about every 5, instead of for 15 s with pauses of up to 45 s. A lease's dial has no pause, so labs with a transfer pass the queue first. | |
| The agent's login ends the watcher's retry delay of up to 37 s. | These three were measured together: 53 s and 320 connections became 17 s and 155, after an outage of 100 s. |
| An agent closes a spare connection after 10 s instead of 5 minutes, and keeps those that retire last. | 340 to 365 connections in the minutes after the start became 304. |
| The whole login's time is the evidence of load, and the reservation of a step waits for the end of a transfer. | At the start, 322 connections became 280. |
| The standby waits 2 to 4 times the login's time, instead of 1 to 3 times. | Within the noise: 274 and 256 against 277 and 271. |
| A lease waits up to 9 s instead of 3 s for a connection that responds, also if that only expects the replies to an ended lease. | At the start, 270 connections became 172. |
| While a server is out of service, a watcher polls `state` four times in each interval, instead of repeating partial syncs. | The last lab was saved 2 s instead of 18 s after `repair` had exited. The bound is 10 s instead of 37 s. |

**Renewal.** A successor logs in a minute before its connection retires. At 10 renewals a second, that would add 600 connections, by calculation. With a maximum age of 5 minutes, 100 watchers renewed
about two connections a second on each server, and held at most 214 instead of 203, without a failed sync. At full size that is about 50 more.

## Wrong guesses

- **Only a slow dial shows the load.** sshd's listener accepts much faster than its children log in. So the first half of the fleet passed the queue at once, needed 10 s for the login, and then opened standbys.
- **The extra logins were races.** A trace of each login's cause showed that of 170 extra ones, 30 raced a login. The others were second leases, beside a connection that was only slow.
- **Any change of `state` would be noticed by the existing poll.** A repair can rename the store directory, so an absent file now counts as a version.

## Not built

- **A login that has reached the accept queue is still raced** after 2.1 s, which costs about 10% more logins at a start. Behind a proxy it looks like a black hole.
- **Fewer SYNs from a waiting transfer.** The queue stayed full without them being a measurable cost, and the timeouts of a silent host rest on them.
- **Unsaved labs first, explicitly.** After 3 minutes at Zipf rates, about three quarters of the labs have an unsaved commit, so no order gains much.
- **Other sshd settings.** `MaxStartups 4000` and the fixed backlog suffice. Only `ClientAliveInterval` changed: with a fault in 5% of the syncs, dead connections that stayed for two minutes raised a server's count to 6,138.

## Still open

The cluster's fill of an empty disk ended with all labs sending 2 GB of backlogs at the link's limit. They replaced 5,336 connections in 90 s, and one server held **7,538**, presumably because that link dropped the resets.
The lease's holder took 71 MiB. That build preceded the [new detection of stalls](../docs/failure-detection.md) and the shorter `ClientAliveInterval`, and the case has not been run since.
If it remains, a standby should wait in proportion to a slow transfer, as it does after a slow login. The rise to 12 logins a second during that fill matches the renewals, 14 minutes after each server's last restart.

## From commit to saved

`bkv-bench watchers --packet-link standard --connection-fault-rate 0.05`, on the same busy machine. Rows with one number of watchers and one seed are comparable, and each is one run.

| | watchers; commits a second | p50, s | p99, s |
|---|---|---|---|
| 5d267e08 | 40; 40 | 0.211 | 1.10 |
| a watcher [does not wait for its witness](bugs/0.5/watcher-waits-for-its-witness.md), and its next sync does | 40; 40 | 0.179 | 0.99 |
| the next sync takes the standby | 40; 40 | 0.160 | 1.25 |
| with the faster detection of black holes | 40; 40 | 0.202 | 0.98 |
| and a quick replacement is no sign of congestion | 40; 40 | 0.187 | 0.89 |
| the same | 12; 25 | 0.184 | 0.88 |
| and a lease prefers a connection that expects replies to one that is logging in | 12; 25 | 0.172 | 0.65 |
| all of that, with the final detection; four runs of three seeds | 12; 25 | 0.17 to 0.22 | 1.02, 0.65, 0.63, 0.78 |
| and only a slow transfer delays the standby, not a maintenance step; the same seeds | 12; 25 | 0.18 to 0.22 | 1.19, 0.54, 0.55, 0.53 |

The first three pairs of the last two rows ran at the same time. The fourth run of the last row is a repetition: its first attempt ended with only `context canceled`, for an unknown reason. **So the target of 0.5 s is still missed here.**

The busiest labs decide the p99, and they kept losing their standby. Three black holes in 10 s counted as congestion, and a maintenance step as a slow transfer. Taking the standby also made the sync after each fault attach to the new standby's login, which only a trace showed.

A sync with a black hole now takes 0.43 s: 0.14 s until the stall, 0.08 s for the standby's ping and TCP's next segment, two round trips for the side file, and two for the entries. A commit that waits behind another sync adds up to 0.13 s.
What remains above that are two faults within one login. About one sync in ten also spends one or two round trips on whether a step is due. That stays, since it moves the p99 only where it meets a fault.

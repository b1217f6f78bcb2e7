# Measuring the fleet's recovery

The recovery of release 0.5 was measured with scripts outside the repository. `bkv-bench watchers` could not repeat that: it failed at the first
partial sync, wrote its results only at the end, and checked with two clones for each lab. [docs/benchmarks.md](../docs/benchmarks.md#recovery-from-server-faults) describes the result.

## When is a lab saved again?

With 3,000 labs at 100 commits a second, the lab of the median rank commits every two minutes, and the last one every four. These options were reasoned about, not measured against each other.

| definition | problem |
|---|---|
| the first saved commit after the event | It measures the lab's commit rate. |
| the first successful sync after the event | An idle lab that never noticed the fault polls without a sync. After a restore, a lab may succeed and then fail. |
| the end of a run of failed syncs | It misses a sync that hangs. In release 0.5 the busiest lab logged no failure during a cut-off of two minutes. |
| **the end of a run of failed syncs, or of a commit's wait of over 5 s** | Chosen. Labs without either are left out, since their zeros would improve the percentiles. |

A lab can have several such outages after one event. The end of the first hides relapses, and one stray failure dominates the end of the last, so the report gives both.

## The final check

Two clones for each lab are 6,000 logins. One clone of a pattern for each machine and server needs 30, and makes the same comparisons. The old check also pushed an unsaved commit before it cloned, which
cannot work while a server is out of service. The check now covers exactly the commits that were reported as saved, and an unsaved one still fails the run. So a run that ends during a fill still shows whether the intact server lost anything.

## What a long run keeps

A results file has one record for each commit, sync and warning, with 12 digits of each hash. Compressed and flushed every second, it grew by 450 bytes a second at 17 commits a second without faults, which is the rate of the
busiest of 15 machines: 1.6 MB an hour.

Cutting the logs off at a size would lose the last faults, and a rate limit would lose the burst at a fault. Instead each message has the same number of lines, evenly spaced over the run, and that number is halved until the file fits. Rare
messages stay complete.

## Mistakes

- The barrier between machines kept its offset in a file on the first server, which a restore or an empty disk removes. Each barrier now reads the file from its start.
- Ending `storm-server` ended only sshd's listener, so the watchers would have kept their sessions through an "outage". It now kills its descendants.
- Replacing only the numbers in messages left 27 distinct ones for one stopped server, because each names its request. Without the request, the whole run had 8. It had also erased the IP address, which tells the intact server from the failed one.
- The first version listed errors in the order of time, so over 30 unsaved labs hid the result of the check. That now comes first.

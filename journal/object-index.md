# The remote object index

## Problem

A lazy `get` must find one of 40 million objects in a few kilobytes, and `repair` must find what differs
between two servers without listing them. Clients maintain the index with no lock and no
compare-and-swap, and any write or delete can land minutes late.

## Concurrency

| option | result |
|---|---|
| An authoritative manifest over randomly named runs | Rejected on paper. A late write restores a manifest whose runs are deleted, and nothing else says what the surviving files cover, so one late request forces a rebuild. |
| No manifest; always list | Rejected on paper. 400 names are about 30 KB and several SFTP round trips for every reader. The manifest is 7 KiB. |
| Runs must tile the record exactly | Rejected on paper. Two clients can each prefer a different chain and delete the other's. |
| **Names state the coverage; the manifest is a cache** | Chosen. Deletion follows one fixed partial order, so the files that supersede a deleted run always remain. Intervals may overlap. |

The fault test runs 6 clients with 5% of writes landing up to 3 minutes late. Over 200 seeds no lookup
missed an entry silently. In the 100 seeds without file damage, at most 3 of about 420 lookups reported a
gap, and none did in 83 seeds.

## Merge policy

A merge is due when at least N consecutive runs exist and the oldest is at most R times the size of the
others together. These figures come from running the planner alone, on run sizes without data, for 57,143
additions of about 700 entries, with at most one step after each. Means are over the second half.

| N | R | times an entry is rewritten | steps per addition | runs per lookup, mean (max) |
|---|---|---|---|---|
| 2 | 1 | 10.3 | 0.51 | 8.2 (17) |
| 4 | 1 | 8.7 | 0.32 | 8.6 (19) |
| 3 | 2 | 12.4 | 0.45 | 6.5 (13) |
| **4** | **2** | **11.8** | **0.34** | **6.7 (14)** |
| 2 | 4 | 17.9 | 0.74 | 5.6 (13) |
| 4 | 4 | 16.2 | 0.37 | 5.8 (13) |
| 4 | 8 | 24.3 | 0.41 | 5.1 (11) |

Runs are read in parallel, so one more costs two requests and no round trip. R = 4 saves one run for 37%
more rewriting. R = 1 leaves 4.3 large runs instead of 3.3, and a comparison pays for each.

## Digests

An exact digest of the set across unmerged runs needs a lookup of every added entry, about 9,000 requests
for an addition that now takes 8. Instead each run has exact digests, sums of them only guide the descent,
and the entries decide.

The first comparison descended 4 bits at a time. I expected the bucket size to dominate its cost, but a run
whose buckets end between two levels had to read all the siblings of each differing bucket. Stopping at each
run's bucket depth, with fetched digests cached, gave for 2,000 differences (both servers counted):

| index | before | after | requests before, after |
|---|---|---|---|
| 40M entries, 9 runs per hash | 45,585 KiB | 14,476 KiB | 31,002, 32,520 |
| 40M entries, merged | 4,868 KiB | 4,868 KiB | 12,884, 12,884 |
| 400,000 entries, merged | 7,579 KiB | 2,757 KiB | 2,016, 3,510 |

## Local lookups

A lookup is two dependent cache misses, slot and bucket, and 180 ns of computation. Loading every cache line
of the bucket before its checksum did not help: 866 to 978 ns against 752 to 873 ns without, at 4 million
entries in three alternating runs on a shared machine. It was removed.
Touching the interpolated position of the key while the slot loads gave 893 to 1,313 ns against 1,053 to
1,155 ns at 40 million entries, and was not kept either. On an idle machine that lookup takes 710 to 855 ns.

# The commit graph

Timings are from `BenchmarkGraph` (two lines of 50,000 commits) on a shared 32-core AMD EPYC machine.

## Problem

A merge base 50,000 commits away must take under 20 ms with process start. Without an index the search
alone takes 190 ms, with the commit objects already in memory. A one-key commit can afford no extra fsync,
so the index may be torn or zeroed after a power loss, and must still never give a wrong answer.

## Layout

| option | outcome |
|---|---|
| One file, rewritten on each addition | Not built: 5.6 MB for 100,000 commits, on every commit. |
| One append-only file | Not built: it has no lookup by hash without a scan. |
| Immutable segments of doubling size, and a log of up to 128 commits | Chosen. Opening the index and adding one commit takes 0.26 ms on average, compactions included. Indexing 100,000 commits takes 0.32 s. |

Each 4 KiB block has a checksum that is verified on first use, so opening costs the same at any size.
Checksums were 3% of the search's CPU time.

## Search

The queue holds (commit, marks) entries, and equal commits are popped together, so there is no visited
set. The search stops when either side has no entry left that avoids the bases already found. It took
5.7 ms; reading aligned fields with one block check instead of two made it 4.3 to 4.8 ms.

Indexed commits are visited by position, not by generation. Labs' branches differ greatly in length, and
generation order would visit every commit of every longer branch before a short branch's newest one.
Positions follow arrival, and commit time within one addition. Unindexed commits have no position, so a
search that starts at one uses generations. This was reasoned, not measured.

Skipping linear runs would make the search nearly free, but the remaining 4 ms is less than process start.

# RV1: a full repair reads the history once for each lost head (open)

**Found by** a second reader, in writing the test of [XO4's bound on a step](XO4-lazy-clones-wait-for-each-other.md).

**How it showed.** Both servers were restored, and a lazy clone that had only fetched the lost heads ran `repair --admit`. Above 20,000 small commits, in local directories:

| lost heads | program | `index_bytes` | requests |
|---|---|---|---|
| 1 | 0ae622d0 | 7.7 MB | 445 |
| 30 | 0ae622d0 | 119.6 MB | 2,269 |
| 30 | release 0.5 | 119.6 MB | 2,446 |

**Cause.** Not found. A quick repair and a step do not grow like that, which points to the salvage. No fix was tried.

**Test.** `TestKnownIssueFullRepairReadsTheHistoryForEachLostHead`.

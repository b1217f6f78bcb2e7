# `gc` never freed the values below a deferred history

- **Found by** [a recorded history](history-export-has-an-extra-entry.md), in two runs of two with 16 clients, and not in one with 8.
- **How it showed.** A lazy watcher with an `[[export]]` stayed at 1.2 MB with a `max-size` of 1 MB, and unhealthy, although everything was saved.
- **Wrong guess: commits are never freed, so the limit is too small for 1,756 of them.** The clone had 120 KB of commits, and 857 KB of values.
- **Cause.** The export fetches only the head of a branch that has many new commits. The walk from the saved heads stopped at that gap, so the local `main` below it counted as 527 unsaved commits, whose values are kept.
- **Fix.** The walk also follows the edge from each such head to the previous one, which a fetch already records for `status`. A value is still freed only after every server has returned it.
- **The first fix missed a head from an outage (YM4),** as an independent test showed. Each server gives a previous head, and the older one of the second server replaced the newer. The newest stored one is now kept.
- **It also followed the edge only from saved heads, above the limit (YM6).** Any other collection freed the tree nodes below the gap. A value that only a recorded file version then named was neither garbage nor evictable.
  Every walk of a lazy clone now follows it. Evicting such values directly was rejected: one of a discarded import is on no server, and would fail each read-back.
- **Cost.** The values of an earlier exported head are history like any other, which only `--max-size` frees, after a read-back. They were dropped as unreachable.
- **What remains.** A head that only a refused push has seen has no edge. The pull that follows moves the local branch above that gap.
- **Tests.** `TestValuesBelowADeferredHistoryAreFreed`, `TestValuesOfAHeadFromAnOutageAreFreedBelowADeferredHistory`,
  `TestExportedValueBelowADeferredHistoryIsFreedAfterAnEarlierCollection`.

# TS7: a lab's `sync` moves `main` to a discarded head with a lost value

**Found by** the second tester of the repair fixes.

**How it showed.** `--accept-loss` moved `main` back past two heads. A lab whose branch descended from the earlier one pushed that back to `main`,
where `get` then exited 8. A `repair` in that lab did the same.

**Cause.** The lab's branch keeps the commit on the servers, so moving `main` there needed no object.

**Fix.** The list of accepted losses (KB12) names the commits that each ref has discarded. A push or a repair sends such a commit whole, whichever
ref keeps it. A clone that lacks the lost objects keeps the head under `kept/`, with a warning.

**Test.** `TestSyncDoesNotPushBackAnEarlierDiscardedHead` was the expected failure. `TestPushOfADiscardedHeadNeedsItsLostValue` and
`TestRepairDoesNotRestoreAnEarlierDiscardedHead` cover the other ways. The script passes.

**Changed tests.** The test of TS3 required exit 8 from the first fetch, and a `repair`. It now requires that the fetch alone keeps the head and ends the report.

**Cost.** A lazy clone whose own branch includes a discarded commit must start that branch again.

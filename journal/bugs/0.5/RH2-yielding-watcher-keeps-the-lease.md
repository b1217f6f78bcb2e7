# RH2: a slow watcher keeps the lease, and stores nothing

**Found by** an independent tester.

**How it showed.** A watcher on 2 Mbit/s uploaded 2.5 MB every 20 s. After a rollback, the pushes of a fast lab were still partial after 150 s. With release 0.5 that lab returned the server in 8 s.
On the same link, an inline step of 3 s held a push for 26 s.

**Cause.** The first batch of `prepareStale` read up to 64 moves of 128 refs on both servers, which took longer than the watcher's link was idle. So every step yielded before it had stored
its position. The series kept the lease across each yield, so no other client ran a step.

**Fix.** A series releases the lease once a transfer has lasted 8 s, since such a transfer cancels every step. The batches double from 16 refs.

**Tests.** `TestSeriesKeepsTheLeaseOnlyAcrossShortTransfers`, `TestFirstBatchOfAStepPreparesFewRefs`.

**Cost.** The inline steps now hold a push for at most 12 s on that link, and prepare 128 refs in 212 s instead of 120 s.

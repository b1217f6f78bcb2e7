# XH3: deleting `buckets/` returns both servers to service without a saved commit

**Found by** an independent tester.

**How it showed.** Both servers were restored, and the admission in a lazy clone reported a lost head. After `rm -r buckets`, another clone's `maintain` returned them to service, and `pull` and `verify` exited 0.

**Cause.** The only record of that head was a derived file. Its write was also skipped on a full disk, as that of a cursor is.

**Fix.** The file is in the store directory, and its write uses the reserve or fails. Release 0.5 beside this program knows only the old path, so both are written, and a head in either counts.

I read the other files under `buckets/` for the same mistake. `requested-heads` only asks later repairs to complete a head that keeps no member out of service. Without the gap files, the reflog warns and a date is refused until the
scrub has copied them again. The scrub's findings and the reason for a whole hash already have files outside. The rest are cursors, indexes, leases and heartbeats. I did not examine the journal of an upgrade.

**Cost.** One more read for each stale member in each step of a return, and one more write while a head is lost.

**Tests.** `TestLostHeadOutlivesTheDeletionOfEitherFile`, `TestLostHeadIsStoredOnAFullDisk`. `TestLostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing` now delays both files.

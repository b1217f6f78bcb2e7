# XH3: deleting `buckets/` returns both servers to service without a saved commit

**Found by** an independent tester.

**How it showed.** Both servers were restored, and the admission in a lazy clone reported a lost head. After `rm -r buckets`, another clone's `maintain` returned them to service, and `pull` and `verify` exited 0.

**Cause.** The only record of that head was a derived file. Its write was also skipped on a full disk, as that of a cursor is.

**Fix.** The file is in the store directory, and its write uses the reserve or fails. Release 0.5 beside this program knows only the old path, so both are written, and a head in either counts.

I read the other files under `buckets/` for the same mistake. `requested-heads` only asks later repairs to complete a head that keeps no member out of service. Without the gap files, the reflog warns and a date is refused until the
scrub has copied them again. The scrub's findings and the reason for a whole hash already have files outside. The rest are cursors, indexes, leases and heartbeats. I did not examine the journal of an upgrade.

**Cost.** One more read for each stale member in each step of a return, and one more write while a head is lost.

**Tests.** `TestLostHeadOutlivesTheDeletionOfEitherFile`, `TestLostHeadIsStoredOnAFullDisk`. `TestLostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing` now delays both files.

## Two repairs, and an admission

A second tester paused one repair before it replaced the file. It then overwrote the head that another had listed, with the same effect. An admission of both renamed directories also ended the list, with its epoch.

The file is now a log. A repair appends the heads that it adds, and ends only those that it has read and examined. The lines count for the epoch count, which only a return to service changes while a member is stale.
That costs one more read before each write. The copy for release 0.5 is still replaced, so its repairs can drop each other's heads.
The tests are `TestLostHeadOutlivesTheWriteOfAConcurrentRepair` and `TestLostHeadOutlivesTheAdmissionOfRenamedDirectories`.

## YO1 and YC6: an admission of every member

Two testers admitted both renamed directories with the URLs in the other order. That exchanges the epoch counts, which differ after any replacement, so no line counted. The loss of both files `state` resets the counts, with the same effect.
Counting the other member's count too covered only the first. Now every line counts while all members are stale since their admission, and a line that ends a head always does.
A head that release 0.5 has settled can thus return to the list, where the next repair examines it. The tests are `TestLostHeadOutlivesAnAdmissionWithReversedURLs` and `TestLostHeadOutlivesTheLossOfEverySnapshot`.

# XV1: a restore that is noticed after two pushes leaves no gap

**Found by** the tester of the fixes of restores.

**How it shows.** Every server is restored, and a lab notices that only after two new pushes to another branch. After `repair`, the date of a lost push of that branch gives an earlier head.

**Cause.** `RecordRestore` omits a stale server, and the repair then deletes the marker. It is a rest of XO3.

**Fix.** If no server is intact, a step first appends the loss markers of the restore to each stale server that has `packs/restored`.

**Test.** The four cases of `TestRestoreThatIsNoticedAfterTwoPushesIsAGap` fail without the fix. The script passes.

**Cost.** As after an unnoticed restore of every server, the dates from each branch's last push to the repair exit 2.

# TS4: the copy of retained packs fills a disk (open)

**Found by** the second tester of repair.

**How it showed.** One server lost `lengths`, and the pair healed. `repair` then stored that server's data a third time, until its disk was full
and pushes exited 5. Release 0.3 does not: this is a cost of the TR1 fix, which prevents a loss.

**Cause.** Every `repair` copies up to 1 GiB of retained bytes, also if their pushes are committed elsewhere.

**Not fixed.** Two rules were considered, and neither was written:

- Skipping the copy if the other server is in service. After a restore of both servers, both can be in service while the retained bytes are
  the last copy, so TR1 would return.
- Deleting a run's chunks when the disk is full. That would free at most 1 GiB, and leave those of earlier runs.

A safe rule must show that each push in the retained bytes is committed. Until then, remove the markers as docs/repair.md describes.

**Test.** `TestKnownIssueRepairOfAHealedPairCopiesRetainedPacks` shows the third copy, without a full disk.

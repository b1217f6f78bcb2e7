# KB24: a lazy clone cannot push after a killed writer and a lost disk

**Found by** the author of lazy clones, by reading.

**How it shows.** A writer is killed between the two servers, in a push of over 256 KiB. A lazy clone merges that push while the second server is down, and the first
then loses its disk. The clone's push fails on a missing object until the writer has pushed again. No saved push is lost.

**Cause.** The first server's record does not show whether a push reached the second. So the clone downloads only the nearest 8 such pushes, up to 256 KiB.

**Fix.** A push's token announces a receipt, which says that every server has saved the push (see [H1](bug-H1-delayed-push-dated-early.md)). During an outage, a lazy clone
downloads each push that lacks it, whatever its size.

**Test.** `TestLazyCloneCanPushAfterAKilledWriterAndALostDisk` was the expected failure. Its last two pushes are now up to date, since the lazy clone's has succeeded.

**Cost.** That of the receipt. A saved push whose writer was killed just before it is downloaded without need.

**Limit.** Earlier releases announce no receipt, so the old limits apply to their pushes.

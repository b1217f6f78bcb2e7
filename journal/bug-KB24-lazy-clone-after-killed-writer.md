# KB24: a lazy clone cannot push after a killed writer and a lost disk (open)

**Found by** the author of lazy clones, by reading.

**How it shows.** A writer is killed between the two servers, in a push of over 256 KiB. A lazy clone merges that push while the second server is down, and the first
then loses its disk. The clone's push fails on a missing object until the writer has pushed again. No saved push is lost.

**Cause.** The first server's record does not show whether a push reached the second. So the clone downloads only the nearest 8 such pushes, up to 256 KiB.

**Test.** `TestKnownIssueLazyCloneCannotPushAfterAKilledWriterAndALostDisk`, an expected failure. It also checks that the writer's next push ends it.

**Options, none of them built.** A fix is possible, at a cost.

- Without the limits, each lazy clone downloads all data of up to 1,024 saved pushes during any outage.
- A saved push now appends the second server's position to the first. That entry could name the push, and the clone could download each push that lacks one. But the push ID
  has no bit left to tell such a writer from one of 0.3, whose pushes would all be downloaded.
- Refusing the merge during an outage stops every lazy `sync`.

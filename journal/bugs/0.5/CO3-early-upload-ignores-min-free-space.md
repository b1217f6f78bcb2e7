# CO3: pushes of 1 to 4 MiB ignore `min-free-space`

**Found by** the independent check of 9dcd9345.

**How it showed.** They filled a disk to 0 bytes.

**Cause.** An upload of up to 4 MiB went in round trip 1, before any check of the free space.

**Fix.** Only an upload of up to 1 MiB goes early. For a larger one, round trip 1 reads the free space of both servers at once. That was one server after the other, in round trips of their own.

**Cost.** A push of 1 to 4 MiB takes a fourth round trip, one request for the free space, and a barrier with its fsync on each server, which the early append had replaced as a reading of the clock. A larger push saves two round trips.

**Tests.** `TestEveryPushAboveOneMiBLeavesTheFreeSpace`.

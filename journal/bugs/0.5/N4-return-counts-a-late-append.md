# N4: a server returns to service with an unsynced copy

**Found by** seed 9500040100797.

**How it showed.** A restore removed a side file, the late append of that slice landed without an fsync, and the return counted its bytes.

**Cause.** The return wrote only the slice of each ref's last move again.

**Fix.** It also writes the last slice of each data file that has changed within the writeback delay ([fenced-return.md](../../fenced-return.md)). That relies on the kernel's writeback after two minutes, as the sync of the pack directories does.

**Tests.** `TestReturnToServiceCountsNoUnsyncedLateAppend`.

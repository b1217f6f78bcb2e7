# KB22: an unreadable sector in `lengths` counts as an outage (open)

**Found by** the reviewer of healing, and confirmed by the tester of storage faults.

**How it showed.** Commands that read that sector exit 5, and `repair` exits 6. The other server keeps saving, and no answer is wrong. The
way out is to replace the server.

**Cause.** `ReadLengths` retries an unreadable sector until the retry timeout.

**Fix.** Only for `format` (ST3). Reading the sector as zeros would heal it like a zeroed one. But zeros at the end look like unacknowledged
bytes after a power loss, so a reader would get old heads with exit 0 where it now gets an error. A short read has the same effect. A fix
must take the server out of service first, and read zeros only in its repair. That has not been tried.

**Test.** `TestUnreadableSectorOfTheLengthRecordIsHealed` is an expected failure.

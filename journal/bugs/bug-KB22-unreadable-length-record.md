# KB22: an unreadable sector in `lengths` counts as an outage

**Found by** the reviewer of healing, and confirmed by the tester of storage faults.

**How it showed.** Commands that read that sector exited 5, and `repair` exited 6. The way out was to replace the server.

**Cause.** `ReadLengths` retried an unreadable sector until the retry timeout.

**Fix.** After seven such failures it finds the bad sectors, and reads each as copies of a valid frame that cannot be decoded. Replay then
reports corruption until a new epoch, and the server is healed like one with a corrupt entry. Zeros would not do: at the end of the record they
look like an unacknowledged append, so a reader would get old heads with exit 0.

**Tests.** `TestUnreadableSectorOfTheLengthRecordIsHealed` was the expected failure. `TestBadSectorAnywhereInTheLengthRecordGivesNoOldHeadAndIsHealed`
fails without the fix. Both inject the error in the transport; no real disk was used.

**Cost.** The sector stays bad, so each replay of the whole record repeats those attempts, and warns. Above 64 bad sectors in one read, the server
still counts as unreachable. So it must be replaced then, and also if its file system refuses to append to a bad last sector.

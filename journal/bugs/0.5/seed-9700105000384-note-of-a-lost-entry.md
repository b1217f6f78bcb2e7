# Seed 9700105000384: a torn entry takes a repaired single server out of service

**Found by** that seed of 266d8c6a. Release 0.5 has the same rule.

**How it showed.** A single server was restored with a record that was shorter than its feed's notes, and repaired. A later power loss tore an unsaved entry, and the next push reported that the server had lost data.

**Cause.** A reader tells a torn entry from a lost one by the feed's highest acknowledged offset. A return to service cancelled that note only if the record ended in invalid bytes at that moment, and not if it was short or absent.

**Fix.** The return reads the feeds, and cancels every acknowledged note of an entry that the record lacks. That costs a single server's return one read of its feeds, 32 bytes for each push. A server that release 0.5 has repaired keeps such notes until its next return.

**What the first fix broke.** A tester found two regressions. The cancellation also covered the last surviving entry, whose later loss then went unreported, so that entry now gets a new note.
And an unreadable part of an old feed blocked the return, so the scan skips it.

**Tests.** Those in `internal/heal/recovery/lost_note_test.go`.

# TP5: an unsaved upload of 0.3 is not read back

**Found** by the tester of the fix for KB13.

**Showed as** exit 0 from the first `sync` after an upgrade, although a killed, partial or refused upload of 0.3 was corrupt.

**Cause.** The state of 0.3 has no `UnsavedCommits`, and its uploads do not name their commits. Unknown counted as intact.

**Fix.** `migrateStates` derives the list once: from the unsaved uploads, whose slice headers give their bases, and from own heads that the
other server was not seen to have. A refused upload of 0.3 is sent again. A partial push that 0.3 has since seen healed is not read back.

**Tests.** The cases "sync after an upgrade" of `TestFirstSavedPushReadsBackWhatEarlierPushesUploaded` failed before, and the script passes.

**Cost.** One read-back, or one repeated upload, after the upgrade.

# UC3: a sync exits 4 although a reader has seen its commit accepted

**Found by** the third tester of the core. It is D5 for `sync`.

**How it showed.** A reader fetched an unacknowledged entry, a power loss removed it, and a rival pushed a conflicting change. The sync said that nothing
was changed, and the reader then saved its commit under `recovered/`.

**Cause.** An uncertain push qualified only the errors of exit 2.

**Fix.** After such a push, a conflict has the status `unknown`, and says that the commit may still be published.

**Test.** `TestConflictedSyncReportsAnEntryThatAReaderHasSeen` fails without the fix. The script passes.

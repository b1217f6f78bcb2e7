# GU2, TL6 (b): one unreadable value stopped the export of every other key

- **Found by** the independent check of 9dcd9345 (GU2), and an independent tester (TL6).
- **How it showed.** `status` listed a segment key, a user restored it, and every later export of that directory wrote no file. An accepted loss of one value had the same effect.
- **Cause.** Commands accepted segment keys, and `writeGroup` took any unreadable value as fatal.
- **Fix.** `status` omits segment keys, and `put`, `rm`, `restore` and JSON Lines refuse them. An export skips an unreadable value, writes the others, and exits 8.
- **Test.** `TestNoCommandStagesASegmentByName`, `TestWrongSegmentIsAnErrorUntilTheNextImport`, `TestExportWritesTheKeysBesideALostValue`.

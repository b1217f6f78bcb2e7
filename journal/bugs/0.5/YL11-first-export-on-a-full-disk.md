# YL11: the first export of a job on a full disk left files that it never deleted

- **Found by** an independent test, with the clone on a full tmpfs.
- **How it showed.** The job wrote its files, and was healthy. A key that was withdrawn before there was room again kept its file for good.
- **Cause.** An export to a new directory only warns if it cannot record its versions, so that a read-only clone can export. A job deletes only recorded files, and dropped that warning.
- **Fix.** An export that follows a branch fails before it changes a file that it cannot record, as later ones already did.
- **Cost.** A new job exports nothing until the clone's disk has room for its record.
- **Test.** `TestExportWithAFullRepositoryDiskChangesNoRecordedFile`.

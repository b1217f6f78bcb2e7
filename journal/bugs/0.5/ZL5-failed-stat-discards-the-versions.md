# ZL5: one failed `stat` of a directory discarded the versions of its files

- **Found by** an independent test, which injected EIO with `strace`. Release 0.5 has it too.
- **How it showed.** The import or export exited 0. From then on its changed files were conflicts, so a growing log was never saved again. That took 2 of 19 imports and 1 of 47 exports with one fault.
- **Cause.** Any error counted as an absent directory. One that the command had just accessed thus looked replaced, and was recorded as matching no directory.
- **Fix.** An error other than `ENOENT` and `ENOTDIR` fails the command, if it has accessed that directory before. That leaves the state of a crash, which the next command continues. With the fix, none of 13 imports and 40 exports that exited 0 left a conflict.
- **Rejected.** Failing for every such error, by which one dead mount would stop the import of all other directories. Repeating the `stat`, which would not outlast an outage.
- **Cost.** That one command fails.
- **Tests.** `TestFailedStatOfADirectoryDuringAnImportKeepsItsVersions`, `TestDirectoryThatFailsEveryStatStopsNoImport`. An export passes the same check, but only the injection has shown its fault.

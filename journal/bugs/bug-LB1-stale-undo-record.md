# LB1: `rm` or `restore` rolls back file versions

**Found by** the tester of one lab machine, and the tester of outside reports (OS6).

**How it showed.** An export deleted an edited file, or an import undid a `restore`.

**Cause.** `DiscardImports` reset every changed key to a copy of the record that could predate exports.

**Fix.** `Record.Staged` lists exactly the staged imports. Only those are undone, and an export removes its keys from it.

**Test.** `TestRestoreOfKeyWithoutImportKeepsRecordedVersion` and `TestRemovalOfKeyKeepsVersionThatStagedNothing` fail on 0.3. Both
scripts pass.

**Cost.** One more tree for each staged import.

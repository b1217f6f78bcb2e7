# LB2: `import --delete` deletes a restored key again

**Found by** the tester of one lab machine.

**How it showed.** An unchanged directory deleted a key that had been restored.

**Cause.** An absent file was not recorded if its key was absent too. `export --delete` had the same gap, also after a kill.

**Fix.** Both commands record such files, and an export records its deletions before it starts.

**Test.** `TestRestoredKeySurvivesRepeatedDeletion` and `TestFileThatExportDeletedOrFoundAbsentDeletesNoKey` fail on 0.3. The script
passes.

**Cost.** `import --delete` also scans the record.

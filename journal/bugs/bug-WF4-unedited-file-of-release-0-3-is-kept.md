# WF4: `export` keeps an unedited file that release 0.3 exported

**Found by** the fixer of files, from a lead of a tester.

**How it showed.** Release 0.3 exported one prefix, and then another at an older tag. Once a key of the first had changed, `export` kept its file and exited 1.

**Cause.** The fix of TW5 looked for the version only in the last exported commit, its ancestors and the current commit.

**Fix.** It also searches the 1,000 newest commits of the current branch since then. A version that neither search finds is still kept.

**Test.** `TestExportReplacesFileThatRelease03ExportedFromALaterCommit` fails without the fix.

**Cost.** Up to 1,000 further lookups for such a file.

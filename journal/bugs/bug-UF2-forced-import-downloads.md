# UF2: `import --force` waits for the servers in an offline lazy clone

**Found by** a tester of files, as a lead, and reproduced by the fixer of files.

**How it showed.** After `fetch --prefix`, a forced import still made requests, which offline last for the retry timeout.

**Cause.** It searched earlier trees for bases that `--force` does not use.

**Fix.** It no longer does.

**Test.** `TestForcedImportDownloadsNoEarlierVersion` fails without the fix.

**Cost.** None.

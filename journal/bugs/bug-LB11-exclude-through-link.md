# LB11: `--exclude` misses a path behind a symbolic link

**Found by** the tester of one lab machine.

**How it showed.** Private files were staged.

**Cause.** `filepath.Abs` resolved `..` against `$PWD`. The path of the imported directory was also cleaned lexically.

**Fix.** A pattern excludes each reading of its links, and the directory is resolved first.

**Test.** `TestExcludedPathMayLeadThroughSymbolicLinks` and `TestImportResolvesParentOfSymbolicLink` fail on 0.3. The script passes.

**Cost.** None.

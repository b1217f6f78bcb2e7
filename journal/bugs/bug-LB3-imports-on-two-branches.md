# LB3: imports on two branches undo a revert, or drop rows

**Found by** the tester of one lab machine.

**How it showed.** A revert was undone, or a file imported on another branch was merged without its earlier rows.

**Cause.** One commit described all files of a directory.

**Fix.** Each imported version has its own `Origin`, with its commit and the file's previous version. On a branch that lacks the
commit, the base is the file's last version that the branch has seen. The file is staged only if the key has had that version ever
since the fork. Using the merge base's value instead was tried, and failed (TF2).

**Test.** `TestRevertSurvivesImportsOnTwoBranches`, `TestRevertOfCherryPickSurvivesImport` and `TestEachFileRemembersBranchOfItsImport`
fail on 0.3. The script passes unchanged.

**Cost.** A file that was merged by a rule across branches is now a conflict, as is any such file after more than 1,000 commits since
the fork. With 20,000 files of 1 KB, `.bkv` was about 6% larger, measured before the later fixes.

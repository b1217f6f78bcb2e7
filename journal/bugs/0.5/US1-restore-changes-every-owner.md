# US1: in a new shell, the restore ran `chown -R bkv /*`

- **Found by** the independent check of 9dcd9345.
- **How it showed.** With stubs for the commands, `chown` received every entry of the root directory.
- **Cause.** Only the prose of the previous section set `DIRECTORY`, and no line depended on the success of an earlier one. The seeding had the same mistake with `SEED`.
- **Fix.** Each block is a subshell with `set -e`, and each dangerous line has `${VARIABLE:?}` itself. The restore moves only `format` and `store-*`, and copies under a hidden name that it changes last.
- **Test.** `TestManualLinesChangeNoFileWithoutTheirVariables`, `TestManualRestoresBothServers`, `TestManualSeedsAServer`.

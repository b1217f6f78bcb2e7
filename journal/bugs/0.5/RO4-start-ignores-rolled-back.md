# RO4: `repair --rolled-back --start` exited 0, and recorded no loss

- **Found by** an independent tester of the fix of OP10.
- **How it showed.** Both servers kept their epoch.
- **Cause.** `--start` returns after the admission, and the loss is recorded later.
- **Fix.** The command line refuses the combination with exit 2, and `RepairOptions` documents it.
- **Test.** `internal/cli/testdata/repair_rolled_back.txtar`.

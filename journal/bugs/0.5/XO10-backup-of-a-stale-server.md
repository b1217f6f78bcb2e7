# XO10: the backup of a server that is being filled counts as complete (open)

- **Found by** an independent tester of the manual's procedures.
- **How it shows.** The backup exits 0 and lacks saved pushes. Restored as the only one, it is admitted and verified with exit 0. The admission records a loss, as for any restore of every server.
- **Cause.** Only the binary snapshot in `state` says that a server is out of service, and the server has no bkv to read it.
- **So far** the manual states that condition, and how to check it.
- **Test.** `TestKnownIssueBackupOfAServerThatIsBeingFilledSucceeds`.

| option, none of them built | why not yet |
|---|---|
| the backup refuses a directory with the file `return` | `--start` does not write it, and the return to service leaves it |
| a marker file from the admission to the return | a return by release 0.5 would leave it, and every later backup would fail |
| the admission reads the stale reason in the restored snapshot | the rename hides which member the directory was, and the pushes are lost by then |

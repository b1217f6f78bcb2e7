# TL6 (a): `log --key` and `revert --author` after the accepted loss of a commit

- **Found by** a tester of the clients, at 9dcd9345.
- **How it showed.** `log --key` of an intact key exited 8. `revert --author` exited 0, and left the changes of the lost commit.
- **Cause.** The key filter read a lost parent. The revert took the log's gap for the absence of a commit.
- **Fix.** The filter skips gaps, as that of prefixes does. The revert exits 2 unless the times of the lost commit's ancestors or descendants put it outside the period. That check walks the whole history, but only after such a loss.
- **Test.** `TestKeyLogAndRevertAfterTheAcceptedLossOfACommit`.

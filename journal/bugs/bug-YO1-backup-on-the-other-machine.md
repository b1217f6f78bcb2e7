# YO1: a backup that is restored on the other machine stops every clone

**Found by** the tester of the operator's tools.

**How it showed.** Both disks were lost, and the backup of server 2 was restored on machine 1. `repair` exited 0, and every existing clone then exited 2.

**Cause.** A clone binds each URL to one server of the pair, and `set-url` keeps that.

**Fix.** If each URL shows the other's server, the clone exchanges what it has stored about them, and loads them again.

**Test.** `TestClonesContinueAfterABackupIsRestoredOnTheOtherMachine` fails without the fix. The script passes.

**Cost.** A first command that begins with a push fails once. While one of the two directories is empty, `repair` still needs a new clone.

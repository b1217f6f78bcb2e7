# OP3, OP4: a copy silently lacks a saved tag or head

**Found by** the independent check of 9dcd9345.

**How it showed.** `remote copy` exited 0 without a tag that the second server of the source had lost, and never restored a record that the destination had lost.

**Cause.** It took tags only from the second server, and trusted its cursors in the feeds of the source.

**Fix.** The destination must contain the [marks](../../marks.md) of both remotes. A tag with a mark or a confirmation also comes from the first server.

**Test.** `TestCopyTakesATagThatTheSecondServerHasLost`, `TestCopyRestoresARecordThatTheDestinationHasLost`, `TestCopyRefusesToReplaceASourceWithALostPush`.

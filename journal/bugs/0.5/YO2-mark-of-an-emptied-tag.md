# YO2: the push of an emptied tag left a mark that looked lost

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** `--accept-loss` had emptied a tag that the offsite copy still had, and a clone then ran `push --tags`. Each `remote copy` exited 8. After the return of that tag, so did `verify`, `repair` and `remote status`.
- **Cause.** That push marked the commit without keys. A restore replaces that commit by design, and not by a descendant. The pass of the marks left it out, but the push and the comparison did not.
- **Fix.** The comparison never counts a mark of that commit as missing. A rule in the push alone would have left the marks that are already stored. That commit has no data, and every client can create it.
- **Test.** `TestPushOfAnEmptiedTagLeavesNoLostMark`.

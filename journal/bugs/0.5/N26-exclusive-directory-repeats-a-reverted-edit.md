# N26: an import of an `--exclusive` directory can repeat a reverted edit

- **Found by** an earlier round, and listed by the independent check of 9dcd9345 without a test.
- **Open.** Before a pull, the clone's record, file and key are the same whether or not another clone has imported the edit, and a directory without a marker stores nothing else. After a pull, a search of the history could
  refuse some cases. It would make each edit of a read-only directory need the network, and refuse a file that returns to an earlier value. No fix was made.
- **The argument, checked again.** It holds. In the test, the first clone has not fetched, and the second writes nothing that a read-only directory would keep. So the import has the same inputs as for a new edit, which it must stage offline.
  The later merge sees one side that wrote a value and withdrew it, and another that wrote it too. The manual promises that write there, and refusing it is the conflict that failed for [N17](N17-N18-order-of-merges.md), with the sides exchanged. This was reasoned, and not built.
- **Test.** `TestKnownIssueSecondCloneOfAnExclusiveDirectoryIsNoticed`, which is expected to fail.

## An attempt: search the history after a pull

It took about 100 lines. For an edited file in a declared directory without a marker, the import searched the newest 1,000 commits, without downloads. A commit that had changed the key to the
file's value, and was no ancestor of the file's last import, made the file a conflict. These are runs of the program, with the marker removed after each import:

| case | right result | before | with the search |
|---|---|---|---|
| a second clone imports the edit and reverts it; a full clone pulls and imports | conflict | staged | conflict |
| the same, with a lazy clone, which lacks the tree of the reverted commit | conflict | staged | staged |
| the file alternates between two values | staged | staged | staged |
| the only clone reverts an import and then that revert; the file later returns to that value | staged | staged | **conflict** |
| another lab puts a value and withdraws it; the clone pulls and imports; the file later gets that value | staged | staged | **conflict** |

An import of one edit among 2,001 files after 1,000 commits took 113 to 191 ms, against 114 to 187 ms, in three runs each.

**It was not kept.** It helps only a user whose declaration is false, and only if a full clone pulls the revert before its next import. In exchange, a user whose declaration is true gets conflicts, at which a
watcher stops saving that file. A commit does not say which directory it was imported from. Recording the head at each import would end those two conflicts only if an import ran between the pull and the edit.

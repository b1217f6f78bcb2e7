# N21: the intact commits of a push were lost with its table

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **How it showed.** Both servers lost a head commit and one byte of its slice's table. After `--accept-loss`, no ref reached that push's earlier commit.
- **Cause.** A corrupt record can decode to another commit, so only an intact table counted as proof. The new test found a second cause: a zeroed commit hid every later record from the scan.
- **Fix.** A commit also counts if its hash is anywhere in the remaining bytes: in a child, even a corrupt one, or in the damaged table. The scan tries each offset among the commits, and starts again behind them.
  A commit whose hash is gone from both cannot be told from a corrupt one, and gets no ref.
- **Test.** `TestIntactParentOfALostHeadIsReachable`.

# A date gives an unsaved head after a split and a replacement (open)

- **Found by** simulation seed 7000000000305.
- **How it showed.** A rollback removed a saved push from the first server, and its witness was lost. That server accepted another push, and a sync later merged the two heads. After the second server's replacement, a date of the split gave the unsaved head.
- **Cause.** Only the difference of the two records showed the split. The replacement counts as a loss with an intact peer, so `addRecoveredHeads` does not run, and it would ignore a head that the next move contains.
- **Fix.** 629faab9 refuses the date if the split has `recovered/` branches, as in that seed. A split that a sync merges before any maintenance has none, and stays open.
- **Test.** `TestKnownIssueReplacedServerTakesTheEvidenceOfASplitFromTheDates`.

# OP2, N24, N56: after a move, the old servers accepted pushes

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Pushes after the last copy exited 0, and the new pair lacked them. A planned move also recorded a loss, and a split branch made every copy exit 3.
- **Cause.** The manual's `ForceCommand` lost against the `Match` block of setup.md, and nothing on the old servers recorded the move.
- **Fix.** `remote copy --retire-source`; see [operator-procedures.md](../../operator-procedures.md). A split branch is copied with both heads. One part of N24 is open: a file copy that keeps its directory name has the identity of its original, and a server offers no rename.
- **Test.** `TestMoveRetiresTheSourceAndLosesNoDate`, `TestMoveHasEveryPushThatIsSavedDuringIt`, `TestPushThatSpansAMoveIsNotSaved`, `TestMoveKeepsBothHeadsOfASplitBranch`, `TestManualMovesToNewServers`.

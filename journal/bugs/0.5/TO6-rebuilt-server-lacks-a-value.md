# TO6: a rebuild gave the second server a head without a saved value

- **Found by** an independent tester, on 9dcd9345.
- **How it showed.** The source had accepted the loss of a value that the offsite copy still had. The rebuild exited 0, and a clone of the second server exited 8.
- **Cause.** The source's healing move no longer links to the slice with that value, so on the copy only an earlier move reaches it. The second server got only the last move.
- **Fix.** That of TO3: a catch-up copies every move that no repair has dropped.
- **Test.** `TestRebuiltPairHasOnEachServerWhatOnlyTheCopyHasKept`.

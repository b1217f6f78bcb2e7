# TO2: a copy lacked an object and its accepted loss

- **Found by** an independent tester, on 9dcd9345.
- **How it showed.** `remote copy` exited 0, and a full clone of the copy exited 8.
- **Cause.** A copy that had every replaced slice took none of the accepted losses, also those that had no slice.
- **Fix.** The copy takes each loss whose object its own moves do not reach. It stores the digest of the list that it has compared, so that a routine run searches for nothing.
- **Test.** `TestCopyListsEachAcceptedLossWhoseObjectItLacks`.

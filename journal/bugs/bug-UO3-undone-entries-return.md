# UO3: a lab's `sync` reverses the documented removal of forged entries

**Found by** the second tester of the operator's tools.

**How it showed.** After the procedure of setup.md, a lab that had fetched the unwanted head pushed it back to `main`.

**Cause.** The truncation gives a clone the same replies as a restore of both servers, after which it must push that head back. The page had
no step for such clones.

**Fix.** The page now advises `revert` for added commits, and otherwise replaces every clone that has fetched a forged commit.

**Test.** `TestRemovedEntriesStayRemovedIfTheirReadersAreReplaced` follows the new steps, and
`TestRevertedPushStaysRevertedAfterItsReaderSyncs` the first advice. They replace the tester's script, which follows the earlier steps and
so still fails. Only the page has changed, so no test fails without the fix.

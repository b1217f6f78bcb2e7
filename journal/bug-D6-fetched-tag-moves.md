# D6: a fetched tag moves after a power loss (a lost disk stays open)

**Found by** the tester of power losses.

**How it showed.** A reader fetched an unsynced tag, a power loss freed the name, and the next fetch moved the tag.

**Cause.** A fetch stored provisional tags.

**Fix.** It first appends a barrier, and uses the state after that.

**Test.** `TestFetchedTagSurvivesAPowerLoss` fails on 0.3. The script passes.

**Cost.** One append, if a tag is not known to be durable.

**Not possible.** A fetch without write access gets equal replies for a saved tag and a provisional one, so it warns.

**Still open.** A tag that only the first server has can move if that disk is lost (`TestTagOfAPartialPushNeverMoves`, an expected failure).
The first fetch must store it: the servers have the same bytes after a partial push, and after a saved one of 0.3 whose second server was
restored. Hiding the tag was tried, and broke F1: see TP6. The second fetch, however, sees two commits for the name, and could keep its tag
and fail. Moving the tag to the saved commit, with a warning, is a choice.

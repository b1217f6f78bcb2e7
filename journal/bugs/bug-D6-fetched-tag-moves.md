# D6: a fetched tag moves after a power loss

**Found by** the tester of power losses.

**How it showed.** A reader fetched an unsynced tag, a power loss freed the name, and the next fetch moved the tag.

**Cause.** A fetch stored provisional tags.

**Fix.** It first appends a barrier, and uses the state after that.

**Test.** `TestFetchedTagSurvivesAPowerLoss` fails on 0.3. The script passes.

**Cost.** One append, if a tag is not known to be durable.

**Not possible.** A fetch without write access gets equal replies for a saved tag and a provisional one, so it warns.

**A lost disk.** A tag that only the first server had moved once that disk was lost and its name was saved again. The first fetch must store it:
the servers have the same bytes after a partial push, and after a saved one of 0.3 whose second server was restored (TP6). So the second fetch now keeps
the tag and exits 3, as exit 0 would promise the saved one. A lazy clone, which deletes a lost tag, stores its commit and does the same.
`TestTagOfAPartialPushNeverMoves` was the expected failure.

**Changed test.** `TestFetchedTagIsProvisionalUntilItIsSeenOnBothServers` expected the move, and now expects that error. Its last assertion, that a saved tag
is no longer provisional, moved to `TestProvisionalTagIsSavedByAFetchThatSeesItOnBothServers`.

**Cost.** In such a clone, every `fetch` and `pull` that selects tags exits 3.

# CW1: after one late offer, every lazy pull during an outage searched all offers

- **Found by** `TestCrowdDownloadsNoUnsavedMergeDuringAnOutage`, which failed in 3 of 80 runs, and in 2 of 49 at 5d267e08.
- **How it showed.** 48 syncs made about 7,600 reads of packs instead of 245.
- **Wrong guess.** That one sync had overtaken the others, which then downloaded its unsaved merge. A trace of each clone's requests showed that the failing runs
  differed one burst earlier: that had ended with a second leader, so 47 clones were one saved merge behind.
- **Cause 1.** The winner of a burst begins its next sync with a push. That read the crowd's history to tell a branch that contains the head from one that has diverged,
  although the sync pulls in both cases. After a burst with several merges, its offer missed the leader's batch.
- **Cause 2.** Before a lazy clone builds on a commit during an outage, it asks the server where that and its ancestors are. The read-ahead included ancestors that the clone's own branch contains.
  The lookup of such an old commit read the table of every offer: 128 of a sync's 155 reads.
- **Fix.** `push.Request.PrecedesPull` refuses the head without reading history, until the push has sent an entry. The winner's offer arrives after 6.5 round trips instead of 9.5 to 11.5.
  `readLocations` omits commits that are known to be safe. A pull behind a late offer makes 32 reads instead of 131 to 162.
- **What remains.** An offer that arrives more than about 5 round trips after the others still needs a second leader.
- **Test.** `TestSoleWriterJoinsACrowdWithoutReadingItsHistory`, `TestPullDuringAnOutageDoesNotLocateSavedCommits`. The test that found it is unchanged.

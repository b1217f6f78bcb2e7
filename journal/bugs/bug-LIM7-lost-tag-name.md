# LIM7: a restored server accepts a lost tag's name for another commit

**Found by** the simulation.

**How it shows.** The first server is restored to before a saved tag, and the second is down. A clone that has seen neither the tag nor a newer state pushes that name for another
commit, and exits 5. Once the second server is back, healing restores the saved tag, and keeps the other commit as `recovered/`.

**Test.** `TestRestoredServerDoesNotAcceptTheNameOfALostTag` replaces the expected failure.

**Verdict.** In one history the tag never existed, and in the other the server was restored. The first server's files are equal in both, and the second does not answer. So a client must
accept both pushes or refuse both. The same holds for old heads, which a read of that one server returns with exit 5.

**Fix.** It refuses both: the first server gets a new tag only once the push has compared it with the second. If both servers are restored, no reply differs at all.

**Cost.** No new tag while the second server is down or empty. Branches are still pushed to one server. Earlier releases still have the fault.

**Changed fault tests.** Those that need a partial tag now fail the second server after the comparison.

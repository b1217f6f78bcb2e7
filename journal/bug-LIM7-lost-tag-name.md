# LIM7: a restored server accepts a lost tag's name for another commit (open)

**Found by** the simulation.

**How it shows.** The first server is restored to before a saved tag, and the second is down. A clone that has seen neither the tag nor a newer state pushes that name for another
commit, and exits 5. Once the second server is back, healing restores the saved tag, and keeps the other commit as `recovered/`.

**Test.** `TestKnownIssueRestoredServerAcceptsTheNameOfALostTag`, an expected failure. It also checks the healing.

**Verdict.** In one history the tag never existed, and in the other the server was restored. The first server's files are equal in both, and the second does not answer. So a client must
accept both pushes or refuse both. The same holds for old heads, which a read of that one server returns with exit 5.

Refusing is possible: a new tag would need both servers. That would end all tagging during an outage of the second server, and pushes to one server while the other is down are
a choice of the design. It was not built. If both servers are restored, no reply differs at all.

# TO9: a full clone took quadratic time after an accepted loss

- **Found by** a test of the operator's procedures.
- **How it showed.** With 27,000 lines in `absent`, a full clone had not ended after 60 s, against 1 s.
- **Cause.** Each miss read and parsed `absent` from both servers. It also looked up every skipped slice again in each server's index, since the search alternates between them.
- **Fix.** `absent` is read again only if its size has changed, and the walk only if it has a new target (22 s with those two). A fetch searches for all accepted losses together, and for none twice (9 s, on local paths).
- **Test.** `TestFullCloneReadsTheAcceptedLossesOnceForAllLostObjects` (162 reads of the list before).

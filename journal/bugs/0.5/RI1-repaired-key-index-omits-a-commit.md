# RI1: a repaired key index omitted a commit with over 2^23 terms

- **Found by** a review of the fix of [GU1](GU1-large-push-exhausts-another-watcher.md). Release 0.5 does not have it.
- **How it showed.** Release 0.5 indexed a commit of 22,000 keys that are 401 directories deep. One server lost a quarter of those runs, and `repair` rebuilt them. A lazy `log --key` then omitted the commit in 10 of 40 queries.
  With 19,000 keys, or with a repair by release 0.5, it omitted none.
- **Cause.** That fix marked a commit with more than 2^23 terms as unlisted. The new run thus lacked the terms, and a lookup read the mark from a run of release 0.5, which has none.
- **Fix.** Only the number of tree nodes makes a commit unlisted, as in release 0.5.
- **Cost.** The terms stay in a temporary file, which is read once for each run. The time for such a commit thus follows the square of its terms. Release 0.5 held them in memory.
- **Test.** `TestNumberOfTermsMakesNoCommitUnlisted`.

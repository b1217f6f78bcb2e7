# O8: a server returns to service with missing commits

**Found by** the tester of the operator's tools.

**How it showed.** `repair --quick` exited 0 although neither server could read an ancestor of `main`.

**Cause.** A commit that the other server could not read counted as one that no ref reaches.

**Fix.** `classifyMissing` ignores a commit only after it has read every ancestor of every head. It also uses the copies of commits in slice
headers.

**Test.** `TestServerStaysOutOfServiceIfTheOtherCannotReadAMissingCommit` fails on 0.3. The script passes. Changed fault test:
`TestMissingCommitStaysListedDuringTheNextScrub` corrupted a commit record, which is now restored from its header. It corrupts the value
instead, with the same checks.

**Cost.** After a scrub has found a missing commit, one step reads every header and holds the commit graph.

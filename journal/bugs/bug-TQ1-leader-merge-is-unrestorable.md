# TQ1: no repair restored a leader's merge, or the commits after it

**Found by** a tester, with a recorded load of racing syncs and restores of both servers.

**How it showed.** A leader merged two syncs. A lazy clone pulled the merge and saved another commit. After a restore of both
servers, every `repair` exited 8 and both stayed out of service. `--accept-loss` then lost saved commits.

**Cause.** The leader's clone stores the merge and its tree nodes, but none of its remote branches reaches the merge before its next
fetch, so its repair never tried it. The lazy clone knew that the merge was needed, and lacked its nodes. It told the others only its head,
which they did not have.

**Fix.** A failing `repair` lists the commits that it could not write in the cursor file `requested-commits`. Each `repair` writes the
closures of those that its clone has, whether or not a ref reaches them. This moves no ref, and also works on a server in service.

**Test.** `TestRepairsRestoreAMergeThatItsLeaderHasNotFetched` fails without the fix in all four cases: a lazy or full leader, and
stale servers or ones in service. The script passes. A variant in which the leader repairs only after `--accept-loss` also got every commit back.

**Cost.** One more read on each server for each `repair`. The leader's clone must run `repair` after the clone that needs the merge.

**Without the leader's clone,** nothing recomputes the merge, and its loss must be accepted. If a third clone does that, the lazy clone's next fetch
pushes its complete commits to a recovered branch, and `repair --accept-loss` there restores the later ones. Its `sync` then works.
`TestCommitBeforeTheMergeOfALostLeaderIsRestored` was the expected failure.

**Tried.** Requesting only the first commit that fails took another round of repairs for each commit, and a round could end without progress.

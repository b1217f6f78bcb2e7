# TL11: history is downloaded one commit at a time

**Found by** the tester of lazy clones.

**How it showed.** With 4,000 commits between two heads and 40 ms of latency, a lazy `push`, `fetch` and `clone` were still running after 30 s.
`ls-remote`, `remote status` and dates had the same fault in a full clone.

**Cause.** A query of the graph learns of a parent only from its child, and its reader downloaded each one by hash. Every caller had to remember
`EnsureHistory`. Behind that, a lazy clone of an unsaved head walked the deferred history again for each unsaved commit, and then downloaded the
objects of 32 commits at a time.

**Fix.**
- The graph itself counts a query's sequential downloads. At the 8th, and each doubling, it calls `RemoteReader.PrefetchHistory`. That finds the
  absent commit's slice in the slice index, and walks the headers down to the generation that the query needs.
- `ancestorSet` reads each deferred commit once for all queries.
- `prefetchAddedObjects` downloads one level of 1,024 commits' trees at once.

**Test.** `TestLongHistoryIsNotDownloadedOneCommitAtATime`: without the first change, each of its five commands made 614 to 1,021 requests for
600 commits. In the tester's script the lazy push, fetch and clone take 1.8, 1.9 and 4.7 s. With the first change alone, or the first two, the clone still
timed out.

**Cost.** A query that reaches 8 downloads also reads the end of the slice index. Headers that embed no commits do not end the walk, so it can read more
history than the query needs.

**Rejected.** `EnsureHistory` in each caller downloads the whole history for a difference of a few commits, and a listing has no store for it.

# N40, and the indexes that stop growing

**Found by** the reviews of the two indexes, which listed these as known issues.

| case | cause | outcome | test |
|---|---|---|---|
| A single server had no index (N40) | Readers once trusted only two indexes that agree. | Fixed. Both indexes are now [built twice](N11-N16-lazy-log-omits-a-commit.md). A single server's maintenance does the work of one member of a pair. | `TestMergeOnASingleServerNeedsNoHistory`, `TestKeyIndexOfASingleServerAgreesWithAPlainWalk` |
| Over 65,536 chains | A fork has 16 bits for each chain. | The limit is now 2^20, at which a reader holds 4 MiB of tips. A fork keeps the low bits, and a reader takes an ambiguous chain from its node, so no file changes. Release 0.5 takes such a manifest for invalid, and its maintenance rebuilds the index up to its own limit. | `TestIndexAnswersBeyond65536Chains` |
| `log --prefix P` without a final slash | Above 10,000 writers of the directory, it walked the history, however long that was. | It walks only if those are also a quarter of the history, so its cost follows the directory. No term can narrow that, since the hashed terms do not list a directory's former keys. | `TestLogOfAPrefixInsideABusyDirectoryNeedsNoHistory` |
| An accepted loss of a commit (N40) | An index has every ancestor of its commits. | Open, and not built. A gap's ancestors and generation change when a clone restores the commit, so each segment would need the digest of the gaps, which release 0.5 would ignore. | `TestKnownIssueRemoteWithALostCommitHasNoAncestryIndex` |
| A lost tree node | The entries of a commit must not depend on when a run was built. | Open, and not built. If the commit were marked `u`, and a run were rebuilt after a restore, a lookup could read the term from a run that has only the mark, and the mark from one that has only the terms. A list of such commits beside the runs would protect this release, but not 0.5, so it needs a required feature. | `TestKnownIssueKeyIndexStopsAtALostTreeNode` |
| A push of hundreds of thousands of commits | Each step downloads all commits of the push, to find the oldest that the index lacks. | Open, and not built. Storing the frontiers of that walk would not spare the download, since a lookup of one commit leads to its whole upload (`replaceParts`). Release 0.5 would also reject such a state, and start again. `bkv maintain` indexes the push with one download. | |

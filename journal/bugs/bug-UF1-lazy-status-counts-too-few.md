# UF1: a lazy `status` understates deferred commits that are not saved

**Found by** a tester of lazy clones, as a lead, and reproduced by the fixer of files.

**How it showed.** For a second remote without the history, a lazy clone counted 21 unsaved commits of 61. If that remote had one old commit,
it also gave the age of the newest 21, so the monitoring check could pass.

**Cause.** An absent commit counted as saved if the remote had any saved head.

**Fix.** It counts as saved only if the walk from a saved head reaches it. Otherwise the time is unknown, which is reported as 1970, and the count is at
least the difference of the generations.

**Test.** Both cases of `TestStatusCountsTheDeferredCommitsThatAreNotSaved` fail without the fix.

**Cost.** With merges in the deferred history, the count remains a lower bound, because `status` contacts no server.

**A related doubt.** The documents said that `status` may download nodes. It has none to download, since staging a change reads the nodes that it replaces.
`TestStatusOfStagedChangesNeedsNoDownload` passed 1,200 seeds without a change of the product, and the documents now say so.

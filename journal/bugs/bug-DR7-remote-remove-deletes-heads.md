# DR7: `remote remove` deletes the names of last copies

**Found by** the review of the design.

**How it showed.** By reading: it deleted `pending/`, `kept/` and the remote branches without a warning.

**Cause.** It treated them as a cache of the remote.

**Fix.** Each head that no local branch or tag includes stays under `kept/`, with a warning.

**Test.** `TestRemovedRemoteKeepsTheHeadsThatNoLocalBranchIncludes` fails on 0.3. There is no script.

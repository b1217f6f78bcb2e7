# MG4: The same heads and resolutions gave two commits

Found by the tester of merges. `prefer [p, q]` gave the cell of p on p and q. On main, from which p had that cell, it gave the
cell of q.

**Cause.** Whether a side took part in a conflict was decided against the current branch.

**Fix.** The winner is the first side that contradicts a version, whatever the current branch. If that side has only pulled the
current branch's edit and the next one differs, the conflict remains. One of the two results had to go, and a conflict changes no
hash. `TestPreferredSidesAndCellsKeepEveryCleanEdit` expected the old result in 10 seeds. It now expects the conflict in exactly
that case, and then the same table after a `take`.

The generator showed two more faults. A preferred side was skipped if a head earlier in the fold shared its edit or deletion, so
the next side won. And a side with an outdated cell could win, which undid a newer edit; that conflict now remains.

**Test.** `TestPreferredSidesGiveOneCommitOnEveryHead`, `TestPreferredSideWinsWithAnEditThatAnotherHeadShares` and
`TestResolutionsAreExactFromEveryHead` (criss-cross histories of 3 or 4 labs). Each fails on 0.3. The script that first showed the
bug passes.

**Cost.** Of 4,000 histories, 0.3 fails 275, and this version none. Of the merges that 0.3 completed before any failure, none that
is right has another hash. Two that differ had kept a field that the preferred side deleted.

| rule | merges without a resolution | now a conflict | with a resolution | now a conflict or refused |
|---|---|---|---|---|
| JSON, or a unique key | 8,268 | 0 | 1,335 | 59 |
| position, or a repeated key | 8,225 | 61 | 949 | 313 |

A third of the generated edits insert or delete a row, or change nothing.

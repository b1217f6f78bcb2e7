# CT8: the `diff` of a lazy clone omits cells (open)

**Found by** the reader of the promises, as a contradiction between two pages.

**How it showed.** lazy-clones.md promises the answer of a full clone. `diff` lists only the keys whose values the clone lacks.

**Cause.** `printDiff` avoids downloads unless `--cells` or `--rules` is given, as rules.md says.

**Fix.** None was attempted. Downloading would make a day's `diff` read every changed table, and fail offline. It could instead say what it
has omitted.

**Test.** `TestDiffOfALazyCloneListsTheCellsOfAFullClone` is the expected failure.

# CT8: the `diff` of a lazy clone omits cells

**Found by** the reader of the promises, as a contradiction between two pages.

**How it showed.** lazy-clones.md promises the answer of a full clone. `diff` lists only the keys whose values the clone lacks.

**Cause.** `printDiff` avoided downloads unless `--cells` or `--rules` was given.

**Fix.** That exception is deleted.

**Test.** `TestDiffOfALazyCloneListsTheCellsOfAFullClone` was the expected failure.

**Cost.** A lazy `diff` downloads both versions of each changed table, and exits 6 offline if it lacks one. `--name-status` and `--json` read no value.

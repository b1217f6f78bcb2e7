# KB2: a copied or renamed directory undoes a change

**Found by** the developers of release 0.3, as a known fault (with KB3, KB4, KB5 and KB18), and the tester of one lab machine (LB10).

**How it showed.** With exit 0, an unchanged file of a copy reverted its key or restored a deleted one, and the first export to a
renamed directory overwrote an edit.

**Cause.** Versions were recorded by path. For a file without one, `findOutdated` guessed a base from the other directories' records.

**Fix.** The guessing is deleted. Without its own recorded version, a file that differs is a conflict for import, and is kept by
export. Each directory and subdirectory is identified by birth time and inode. A version recorded under one path invalidates a
contradicting one under another path of the same directory; the model test found that case.

**Test.** `TestSecondCopyKeepsChangeOfFirst` and `TestOlderCopyAtRecordedPathConflicts` fail on 0.3, and
`TestFileExportedUnderAnotherPathIsNoEdit` on the first fix. The first version of the model
`TestRandomCommandsUndoNoChangeAndLoseNoEdit` failed 96 of 100 seeds on 0.3. Both scripts pass. Three tests that asserted the guesses
now expect conflicts, and five import tests whose setup has no record pass `Force`. The model's oracle was loosened once: a cell that
the user overwrote with `put` may be replaced after a later import has merged that change.

**Cost.** Generated and recreated directories need `--force`. Left as limits: old bytes copied over a file look like an edit; a file
system without birth times or stable inodes cannot show a replaced directory; and a file whose key was deleted before this clone
recorded it is added as new. Searching all history for such a key was not built.

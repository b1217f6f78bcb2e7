# A repair copies a head before the move that reaches its objects

**Found by** the simulation, seed 7000300018059 at 11639ea7. The bug is open.

**How it showed.** The intact server of a pair accepted an unsaved head whose objects no move there reached (I5). That move followed 15 ms later, and every later check of the seed passes.

**Cause.** The other server lost the only slice of that push during a full `repair`, after the hash pass had read it. So the salvage began from the closure check, with no ref known to be broken.
It restored the objects from the clone, linked the substitute from the first ref of its listing, and listed the slice as replaced.
The catch-up ignores a replaced slice, and appends to the refs in parallel, so the damaged ref can move first.

**Tried.** `salvage.moveRefs` also moves each ref whose last slice is damaged. The test and the seed pass with it. It does not cover a ref whose earlier slice is damaged.
It is not in this release, since it came after the last long run of the simulation had begun.

**Test.** `TestKnownIssueRepairCopiesAHeadBeforeTheMoveToItsSubstitute`.

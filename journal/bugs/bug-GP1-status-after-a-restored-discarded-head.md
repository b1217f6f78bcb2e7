# GP1: `remote status` exits 8 after one of two discarded heads is restored

**Found by** the simulation, in seeds 3000000721211 at b68a56b and 3000000711919 at fb5325c.

**How it showed.** After an accepted loss, a lab pushed its discarded head back. `remote status` then counted another discarded head as missing.

**Cause.** Once the list of missing commits had changed, maintenance forgot that no ref needs the others, and created the marker of an unrepaired loss.
The step timed out before it had classified them again.

**Fix.** A commit that no ref needs stays so when another one is restored.

**Test.** `TestRestoringOneDiscardedCommitMakesNoOtherOneNeeded` fails without the fix. Both seeds pass at their commits with it.

**Cost.** None.

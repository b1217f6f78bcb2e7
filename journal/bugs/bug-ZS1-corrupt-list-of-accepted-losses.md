# ZS1: a corrupt local list of accepted losses fails a merge or a push

**Found by** the simulation, seed 901449588 of release 0.4.

**Cause.** `files/accepted-losses.data` is a copy of the remote's list, and `loss.Set` reports a corrupt one to each query that needs the gaps.
A fetch writes the file again, so only a command without a fetch fails, with exit code 8. Its message says to delete the file, which is safe.

**Fix.** The clone keeps the list twice. Treating a corrupt file as absent would not help, since the commit graph is valid only with its gaps, and a merge must work offline.

**Test.** `TestCorruptListOfAcceptedLossesFailsNoMergeOrPush`.

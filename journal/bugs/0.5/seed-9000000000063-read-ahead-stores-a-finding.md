# Seed 9000000000063: a fetch stores the finding of a move that it has only read ahead

**Found by** the simulation, at 8a8f4c5d.

**How it showed.** Each new clone warned of corruption on a healthy server. After a successful sync, its `status` still said "Not saved".

**Cause.** A fetch takes the addresses of earlier pushes from one server's record, before any link names them. That record had a broken move, which only that server had accepted, and listed in `absent`.
The other server had other bytes at its address, and no reason to list it. Only a [walk of all headers](seed-9000104000189-finding-of-an-unreached-slice.md) could end that finding.
The first guess was the read-back of the sync. Its findings were of replaced slices, and had ended in the same command.
They showed a second fault: the filter of replaced slices compared whole digests, and the object index has only four bytes. A lazy read kept such a finding.

**Fix.** A bulk download tracks the slices to which no links lead from its heads, and drops those of their findings that have no intact copy. Its result is then the same as without reading ahead.
The filter compares partial addresses.

**Cost.** No request. A map holds the moves that were read ahead until a link names them, which is usually in the same round.

| option | why not |
|---|---|
| Drop the finding of a slice that the other server lists as broken | A saved move on this server may reach it. The parts of a broken upload are not listed either. |
| Omit the listed moves when reading ahead | Every fetch of several pushes would read `absent`, which can have megabytes. |
| Leave every slice without an intact copy to the closure check | A corrupt header of a saved push would go unreported if the index finds its objects. |
| Count an undecided finding as saved | A false `Saved` lets a lab delete its files. |

**Tests.** `TestCloneStoresNoFindingOfABrokenMoveThatItHasReadAhead`, `TestLookupStoresNoFindingOfAReplacedSlice`, and `TestCloneStoresTheFindingOfALinkedSliceThatItHasReadAhead` against a lost report.
The seed passes at 8a8f4c5d with this change.

# IV1: on a large remote, `verify --quick` misses a saved slice that no move of its server names

**Found by** reading the inventory for [N49](N49-bit-rot-before-a-saved-upload.md), and then by a test.

**How it showed.** The servers had split, and a sync had merged both heads. One server then lost the pack of the other side's pushes. `verify --quick` exited 8 on a small remote, and 0 above 1 MiB of records.
The same shortcut could end a clone's finding of such a slice, and guides a return to service.

**Cause.** The inventory followed no link that names a move, since that move "has its own turn". A server that gets a merge gets the slices of the other side without their moves.

**Fix.** It follows such a link unless it has that slice already, or the record has the move. A batch follows 64 of them, and stores the rest, so a long chain cannot stall a step.
The file says whether all its updates have done so. One of release 0.5 decides nothing, and is rebuilt after `remote upgrade`. Before that, the two releases would undo each other's progress.

**Cost.** A lookup in a record for each link to a move that the inventory has not reached. Beside an inventory of release 0.5, a `verify --quick` that finds a slice on only one server, and a return to service without an intact peer, read every header.

**Test.** `TestQuickVerificationFindsAMissingSliceThatNoMoveOfItsServerNames`.

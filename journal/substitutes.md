# Every member must reach the substitute of a replaced slice

## The problem

A salvage writes the objects of a lost slice into a substitute, moves a ref so that it reaches that, and lists the slice as replaced. Every walk then ignores the lost slice.
The list travelled to the other member with any catch-up, but the move only if it was still the ref's last one. A push to both servers hid it for good (TO7).
A tester showed that with a lab that merely kept pushing during a `repair`. Only a full `verify` noticed, and the next disk replacement lost the data.

## Options

None was timed: each differs from the others by a few requests after a loss on every server, or by a check of the whole store.

| option | result |
|---|---|
| Let pushes no longer restart a salvage (HI2) | Needed anyway, and it ends the case without a kill. A killed repair, followed by a push, still leaves the second member incomplete. |
| Copy the line only after the member's own salvage | Each replaced disk would need a closure check of the whole store, for every loss in the remote's past. A catch-up also needs the line before it can copy any later move. |
| A ref of its own for the substitute | Nobody pushes to it, so it is always copied. But users would see a branch that can never be deleted. |
| Make the list a root of every walk | The collection, the index, the scrub, `verify` and the clone's search would each need it, and release 0.5 would collect the substitute. |
| **Name the move in the list, and let each member check for it** | Chosen. A member without the move copies its closure and links to it. Every existing walk then finds it, also those of 0.5. |

## What was learned

- The new lines have no space. Readers of both releases take any marker behind a space for that of a slice which may be missing, and would have stopped reporting the loss of the substitute.
  The simulation's auditor matched a marker anywhere in the file, and now needs the space too.
- A stale member ignores its own `reached` lines, since a backup can have the line and lack the move. If it had to link to the substitute, it does so again, which costs one small slice.
- The first version left such a move on the stale member alone, and the next repair had to copy it. Three tests that require an idle second repair showed that.

## What remains

A loss that release 0.5 has salvaged has no such line. If a push hid its move then, a full `verify` reports the missing objects, and `repair` in that clone restores them.

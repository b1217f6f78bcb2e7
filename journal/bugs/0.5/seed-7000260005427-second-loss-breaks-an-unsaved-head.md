# A server returned with an unsaved head that a second loss had broken (open)

**Found by** the simulation, seed 7000260005427.

**How it showed.** A server returned to service with a head whose slice it lacked (I5). No push had reported that head as saved.

**Cause.** Both servers had that head, each in a slice of its own. A step checked the stale member's heads, and stored that it had. A second restore kept that file, and lost the slice.
The later steps compare only the packs that the other server has, and the catch-up sees equal heads.

**Tried.** Running `findBroken` for all records again after the comparison of the listings ends the failure of the test, and passed the tests of steps and returns in `heal`.
It reads up to 64 moves of every ref on both servers without a time limit, in the step that must end the return. `prepareStale` does that work in stored batches, since a slow link cannot finish it at once. So it was not kept.

**Left to try.** Check only the heads whose slices differ between the members, with a stored position. A loss after that check remains like one after the return.

**Test.** `TestKnownIssueServerReturnsWithAnUnsavedHeadThatASecondLossHasBroken`.

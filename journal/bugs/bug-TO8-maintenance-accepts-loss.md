# TO8: another clone returns servers to service without a lost head

**Found by** the tester of the operator's tools.

**How it showed.** After `repair` had exited 8 for a saved head, a lab's maintenance cleared both stale flags.

**Cause.** Only the memory of one step had that head.

**Fix.** A stale server stores such heads in the cursor file `lost-heads`, and every step requires them.

**Test.** `TestEveryCloneKeepsAServerOutOfServiceForAHeadThatOneCloneKnows` fails on 0.3. The script passes.

# WS2: a rewritten value is not restored if its clone had the chunk list

**Found by** the tester of the fix of VO1.

**How it showed.** A lazy clone had a lost chunk list without its chunks. After a sync and a `put` of the original bytes, the next sync restored nothing.

**Cause.** The first sync recorded that it had handled the lost objects of the clone, and the `put` added none.

**Fix.** That is not recorded while a list lacks chunks.

**Test.** `TestPushRestoresALostValueWhoseChunkListItsCloneAlreadyHad` fails without the fix.

**Cost.** Each push of such a clone reads the list of losses, and reads back the lost values that it has.

# GP9: a lab tries for ever to push back two discarded heads

**Found by** the simulation, in seed 3000001100128 at 376afd3.

**How it showed.** After an accepted loss, `remote status` in a lazy lab exited 8 and advised a sync, which changed nothing. No other lost head of that lab could have been pushed back either.

**Cause.** The push of all lost heads failed on a lost tree node of a parent. The fetch then looked for the head that lacked an object in the clone, and none did.

**Fix.** That error names its commit, and the fetch keeps each head that includes it under `kept/`, as it does a single one.

**Test.** `TestFetchKeepsSeveralDiscardedHeadsThatChangeALostTreeNode` fails without the fix.

**Cost.** None.

# XU1: `repair` splits a branch between a saved and a refused push

**Found by** the tester of the last fixes.

**How it showed.** In the case of XS5 on a pair, the refused head was replaced on one server only.

**Cause.** By reading, replication had first copied it to the other server, with a later entry.

**Fix.** That fix is undone. The present one of [XS5](bug-XS5-refused-rival-gets-the-branch.md) runs before the servers copy each other's heads.

**Test.** `TestRefusedPushDoesNotGetTheBranchIfItsRivalsEntryIsLost` requires two healthy servers.

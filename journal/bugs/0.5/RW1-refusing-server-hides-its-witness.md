# RW1: a push whose first server refuses a write misses the rollback of the second

**Found by** an independent tester, with `chattr +i` on a record of the first OpenSSH server.

**How it showed.** The second server had been rolled back behind a saved push. Another lab's push exited 5 and moved its branch there, without reporting the loss. A later command that reached both servers still noticed it.

**Cause.** A member's failure cancelled the read of its witness file. Since 9056cdb3 the first server's read follows its entry, so it never ran. A refused upload cancelled it in the same way, on either server.

**Fix.** A denied permission, a full disk or a failed fsync no longer cancels that read, since such a server still answers reads. The first fix omitted the fsync, which a second tester found. `ClearError` cancels the check instead, so that the next refresh starts a complete one.

**Cost.** One more read in such a push. A first server that stops answering before its entry gives no witness, like one that is down from the start.

**Test.** `TestWitnessOfAServerThatRefusesWritesRevealsARollbackOfTheOther`.

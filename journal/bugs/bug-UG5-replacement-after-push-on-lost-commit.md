# UG5: after a push on top of a lost commit, a replacement stays out of service

**Found by** the tester of accepted losses.

**How it showed.** The loss of a commit was accepted, and its author committed and synced again. A replacement server then stayed out of service.

**Cause.** A push trusted every head that its clone had recorded for the server, even a lost one. The new upload linked to that commit, so it
failed its closure check, and could not be copied.

**Fix.** A push that moves a ref sends a lost commit, also if that is a recorded head.

**Test.** `TestPushSendsTheLostCommitThatItsCloneHasSeenAsTheHead` fails without the fix. The tester's script was not kept.

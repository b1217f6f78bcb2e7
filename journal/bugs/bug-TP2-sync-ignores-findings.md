# TP2: `sync` and `push` exit 0 while their clone lists a server as lost

**Found** by the tester of the fix for DR2.

**Showed as** exit 0 with `saved: false`. A lazy clone dropped the corrupt object from its list, and a failed rewrite was a warning.

**Cause.** `rewriteCorruptObjects` ran after the verdict, and used only the local store.

**Fix.** It runs before the verdict, and downloads from the other server what the clone lacks. A failed write fails the push on that server.
If no copy exists anywhere, a push of other keys still exits 0, and `status` reports the loss.

**Tests.** `TestPushIsNotSavedUntilItHasRewrittenTheCorruptionThatItsCloneHasSeen` failed before, and the script passes.
`TestPushAfterACorruptReadNeedsNoSpaceForThatObject` required exit 0 although the rewrite had no space, which is this bug. It now requires
a partial push that the other server has, and is renamed.

**Cost.** Such a push exits 5 while the server cannot take the object.

# TQ5: after `set-url` to the second server alone, the correct pair is refused

**Found by** the second tester of the protocol. Release 0.3 has it too. No data is lost.

**Steps.** Clone a pair. Run `remote set-url origin SECOND`, then `remote set-url origin NEW_FIRST NEW_SECOND` with new addresses of the
same servers, and `sync`.

**How it showed.** Exit 2: "this is server 1 of the pair, expected server 2". A clone that has read both servers still accepts the original pair.
One that was cloned while the first server was down refuses that too.

Such a clone also refuses a new address of the second server as its only URL. There 0.3 exits 5, so that case is a regression.

**Cause.** `mirror.ChangeURLs` passes the identities of replaced URLs on by position, so the first new URL gets the second server's. Later
calls pass the wrong identities on.

**Fix.** A new URL inherits only the repository. Which server it is follows from its `format`, or for an empty directory from the other server.
So new URLs may be in either order.

**Tests.** `TestNewPairIsAcceptedAfterOnlyTheSecondURL` was the expected failure. The model test `TestCorrectPairIsAcceptedAfterAnySequenceOfURLs`
fails without the fix, and checks that no file reaches another repository. `TestNewURLsAreAcceptedInEitherOrder` expected exit 2 for swapped URLs
before. The scripts of TQ5, O11 and O14 pass.

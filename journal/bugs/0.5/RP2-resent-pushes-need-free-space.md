# RP2: expired partial pushes stop a lab below `min-free-space`

**Found by** a review of the fix of [N1](N1-expired-upload-is-trusted.md). Release 0.5 does not have it.

**How it showed.** A lab had small partial pushes of over 1 MiB in all, and one server was below `min-free-space`. After a `remote gc` or a new epoch, each sync exited 1, and saved nothing on either server.

**Cause.** The expired pushes are sent again as one upload, which counted as one large push.

**Fix.** A resent commit that a server's head contains does not count. One that no server has accepted still does.

**Cost.** Those commits can take a server below `min-free-space`, as the small pushes themselves could.

**Test.** `TestFreeSpaceLimitCountsOnlyTheResentCommitsThatNoServerHasAccepted`.

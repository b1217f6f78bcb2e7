# PR4: a push splits one that only a stale server has

**Found** as a lead, by reading the fix of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches reached only the first server, which then got the stale flag. A push of one of them gave the second server half of it.

**Cause.** The check of groups exempted a server that has lost data, as if it could never supply the rest. Healing does copy the entries that it still has.

**Fix.** The exemption is deleted.

**Test.** `TestPushDoesNotSplitAPushThatOnlyAStaleServerHas` fails without the fix.

**Cost.** Until that server is healed, those refs can be pushed only together, as during its outage.

# PR4: a push splits one that only a stale server has (open)

**Found** as a lead, by reading the fix of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches reached only the first server, which then got the stale flag. A push of one of them gave the second server half of it.

**Cause.** The check of groups exempted a server that has lost data, as if it could never supply the rest. Healing does copy the entries that it still has.

**Attempt, undone.** Deleting the exemption. A tester of the fixes then found XR3: a lab that had pulled such a push exited 8 on every `sync` until the server was
healed, saved nothing, and started no healing. If that server has lost the entry, the refusal only delays the split. A fix has to search the stale server's record.

**Test.** `TestKnownIssuePushSplitsAPushThatOnlyAStaleServerHas` is the expected failure. It also requires exit 5. The script of XR3 passes.

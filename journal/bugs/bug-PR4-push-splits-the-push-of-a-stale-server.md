# PR4: a push splits one that only a stale server has (open)

**Found** as a lead, by reading the fix of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches reached only the first server, which then got the stale flag. A push of one of them gave the second server half of it.

**Cause.** The check of groups exempted a server that has lost data, as if it could never supply the rest. Healing does copy the entries that it still has.

**Attempt, undone.** Deleting the exemption. A tester of the fixes then found XR3: a lab that had pulled such a push exited 8 on every `sync` until the server was
healed, saved nothing, and started no healing. If that server has lost the entry, the refusal only delays the split.

**Second attempt, not kept.** Refusing only if a search of the stale server's record finds the entry, and scheduling the healing. The push of the test was refused. But a server that
keeps the entry can have lost the pack of the other branch. On real servers, a lab that had pulled one branch then exited 8 on 6 of 6 syncs, also after `maintain` and its own `repair`,
and none of its commits reached a server. Without the change each reached the intact one. Losing that copy is worse than the split of a push that was never saved.

**Test.** `TestKnownIssuePushSplitsAPushThatOnlyAStaleServerHas` is the expected failure. It also requires exit 5. The script of XR3 passes.

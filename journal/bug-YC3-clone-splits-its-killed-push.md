# YC3: a clone splits its own killed push of several branches

**Found by** the sixth tester of the core. It is a rest of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches was killed between the servers, and the first one went down. The same clone's `sync` gave the second one half of that push.

**Cause.** The check of groups needs the token of the entry, which the killed push had not stored.

**Fix.** A push stores the heads of an entry of several refs before it sends it, and deletes them once it knows the outcome. While that server is unreachable, a push of only some of them exits 6.

**Test.** `TestCloneDoesNotSplitItsOwnInterruptedPush` fails without the fix. The script passes.

**Cost.** No request. The push also exits 6 if the interrupted entry never arrived. If that had a new tag, the branch waits for the server.

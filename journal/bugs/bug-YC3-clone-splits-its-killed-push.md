# YC3: a clone splits its own killed push of several branches (open)

**Found by** the sixth tester of the core. It is a rest of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches was killed between the servers, and the first one went down. The same clone's `sync` gave the second one half of that push.

**Cause.** The check of groups needs the token of the entry, which the killed push had not stored.

**Attempt, undone.** A push stored the heads of an entry of several refs until it knew the outcome, and a push of only some of them exited 6 while that server was unreachable. The script passed,
but a tester then found [YQ2](bug-YQ2-undecided-group-blocks-a-lab.md). The clone cannot know whether the entry arrived.

**Test.** `TestKnownIssueCloneSplitsItsOwnInterruptedPush` is the expected failure.

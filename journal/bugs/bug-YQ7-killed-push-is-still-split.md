# YQ7: three more ways in which a clone splits its killed push (open)

**Found by** the tester of the fix of [YC3](bug-YC3-clone-splits-its-killed-push.md).

**How it shows.** As YC3, if the second server already has one of the heads, or after a later push of several refs, or after `set-url`.

**Cause.** That fix stored only the last such entry, by URL. It is undone, so these are cases of YC3, under which the known issues list them.

**Test.** `TestKnownIssueCloneSplitsItsOwnInterruptedPush` is the expected failure.

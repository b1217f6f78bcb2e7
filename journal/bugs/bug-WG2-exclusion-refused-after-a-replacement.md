# WG2: after a replacement, the advised `--exclude` is refused

**Found by** the tester of the latest fixes.

**How it showed.** A server was replaced, and no push was lost. If the labs shared an author, or committed and pushed under different ones, each
`--exclude` exited 2 and named every other lab. The first fix of [TN5](bug-TN5-exclude-after-replacement.md) caused it.

**Cause.** It refused every commit from before the loss whose owner was unknown.

**Fix.** It refuses only a commit whose author pushes an excluded branch, and no other that contains the commit.

**Test.** `TestExclusionAfterAReplacementAcceptsLabsWithOneAuthor` fails without the fix. The script passes.

**Cost.** TN5 stays open for those labs.

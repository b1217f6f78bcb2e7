# XV4: a tag is forgotten without a sync between two replacements (open)

**Found by** the tester of the fixes of restores.

**How it shows.** Both URLs are replaced in turn, without a `sync` of the lab in between, and both servers are restored. That lab does not push its saved tag back.

**Cause.** `fetch`, `pull` and `push` do not call `recordReplacedHeads`. It is a rest of XO4.

**Why it is open.** No fix has been tried.

**Test.** `TestKnownIssueTagIsForgottenWithoutASyncBetweenTwoReplacements` is the expected failure.

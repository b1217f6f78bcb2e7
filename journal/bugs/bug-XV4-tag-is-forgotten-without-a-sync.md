# XV4: a tag is forgotten without a sync between two replacements

**Found by** the tester of the fixes of restores.

**How it shows.** Both URLs are replaced in turn, without a `sync` of the lab in between, and both servers are restored. That lab does not push its saved tag back.

**Cause.** `fetch`, `pull` and `push` do not call `recordReplacedHeads`. It is a rest of XO4.

**Fix.** Every transfer that has read every server ends with `RecordReplacedHeads`. That also records the tags under `earlier/` that a new URL shows, so one transfer
after the last replacement suffices.

**Test.** Five of the six cases of `TestSavedTagIsRestoredAfterBothServersAreReplacedInTurn` fail without the fix. The script passes.

**Cost.** While such a head is unrecorded, a transfer reads its bucket once for each new URL or epoch.

**Limit.** A tag that the clone has seen at neither current URL does not count as lost, as those may be copies.

# XO4: after both servers were replaced in turn, a lab omits its saved tags

**Found by** the fifth tester of the operator's tools.

**How it showed.** A clone of one branch had saved a tag, and synced after each replacement. After a restore to before the tag it did not push that back, and `verify` exited 0.

**Cause.** Such a clone never fetches tags, so it had seen the tag only at the two old URLs.

**Fix.** Its first `sync` at a new URL compares all heads, and records those that it had seen at the replaced one.

**Test.** `TestSavedTagIsRestoredAfterBothServersAreReplacedInTurn` fails without the fix. The script passes.

**Cost.** That `sync` reads all refs. [XV4](bug-XV4-tag-is-forgotten-without-a-sync.md) extends the fix to the other transfers.

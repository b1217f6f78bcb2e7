# WR2: after `set-url`, a push of another branch makes `repair` omit saved commits

**Found by** the tester of the fixes of the operator's tools.

**How it showed.** As in [WO2](bug-WO2-changed-url-omits-saved-commits.md), but the lab pushed another branch before its `repair`, or changed its URLs in two steps.

**Cause.** Only the known refs named the saved ancestor. A push replaces those, and a single URL has no second state to compare with.

**Fix.** `set-url` itself stores that ancestor under `pending/` and in `ServerState.LostHeads`. The next fetch releases it, or pushes it back.

**Test.** Two cases of `TestRepairRestoresTheSavedHeadBeforeAPartialPushToAReplacedURL` fail without the fix, and the script passes with it.

**Cost.** One local search of ancestors for each branch whose last push reached only the removed server.

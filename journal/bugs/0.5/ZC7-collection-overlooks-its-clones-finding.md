# ZC7: `remote gc` overlooked its clone's finding of a lost value

**Found by** an independent tester. These are two gaps in the fix of YS5. Release 0.5 never retained a pack for a finding.

**How it showed.** `verify` had found a saved value corrupt on both servers, and a refused push had its last intact copy. `remote gc` in that clone deleted the copy if the servers had just got new URLs, or if that `verify` had also found 600 corrupt slices on one server.

**Cause.** The findings follow a server to its new URL only in an update of the list, which came after the collection. The list kept the last 256 findings of all servers together.

**Fix.** A collection first updates the list. The limit applies to each server, so a failing disk cannot displace the other's finding. If the list of every server is full, the collection retains every pack.

**Cost.** Such a collection frees nothing until a repair has emptied a list, except with `--include-retained`.
A finding that was displaced on every server is forgotten once later pushes have healed some of the others. The scrub still finds that slice.

**Tests.** `TestCollectionRetainsTheLastCopyAfterAChangeOfURLs`, `TestCollectionRetainsTheLastCopyAfterManyOtherFindings`.
`TestKnownIssueCollectionForgetsAFindingThatEveryServerHasDisplaced` is expected to fail, and so is `TestKnownIssueCollectionOfAnotherCloneDeletesTheLastCopy`, for the rest of YS5. No fix of either was attempted.

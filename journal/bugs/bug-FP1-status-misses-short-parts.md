# FP1: `remote status` of format 3 misses a short part

**Found** by the port of `TestStatusCountsExactlyTheMissingBytes`.

**Shows as** the health `ok`, although a pack is shorter than a slice that a move reaches. Format 2 reported the exact number of missing bytes.

**Cause.** No record has the lengths of the packs. The status compares the listing with the last move of each ref only, and counts such a slice whole.
Parts and earlier slices are named by headers, one read each.

**Open.** `verify`, the scrub and, on a pair, `verify --quick` and the daily comparison of listings find it. A status could report what the last of those has found.

**Test.** `TestKnownIssueStatusCountsOnlyTheLastSlicesOfRefsAsMissing`.

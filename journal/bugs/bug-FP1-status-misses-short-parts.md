# FP1: `remote status` of format 3 misses a short part

**Found** by the port of `TestStatusCountsExactlyTheMissingBytes`.

**Shows as** the health `ok`, although a pack is shorter than a slice that a move reaches. Format 2 reported the exact number of missing bytes.

**Cause.** No record has the lengths of the packs. The status compares the listing with the last move of each ref only, and counts such a slice whole.
Parts and earlier slices are named by headers, one read each.

**Fix.** The status now reads the headers of about 8,192 of the newest moves, at least each last one, and compares those slices and their parts with the listing. It cannot count the parts behind a lost header. Older packs are left to the daily comparison of a pair and to the scrub, so that the cost does not follow the history.

**Test.** `TestStatusCountsExactlyTheMissingBytes`, which accepts a lower count only behind a lost header.

# UG23: `log --until` exits 8 at a merge with a lost parent

**Found by** reading the code of `log`.

**How it showed.** After an accepted loss, `log` worked, and `log --until` failed.

**Cause.** A merge has no time, so the filter read its parents, even a gap.

**Fix.** It continues with the ancestors of the gap. Their time is no later, so no merge is omitted.

**Test.** `TestLogUntilCrossesTheLostParentOfAMerge` fails without the fix.

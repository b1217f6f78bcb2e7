# XS2: a fetch from another repository moves an emptied tag

**Found by** a tester of the newest fixes. It is a regression of [XP1](bug-XP1-emptied-tag-never-returns.md).

**How it showed.** A clone had an emptied tag, and fetched an unrelated remote with that name. Reads at the tag then gave that remote's values.

**Cause.** Any fetched commit replaced an emptied tag.

**Fix.** The fetched remote's own list of accepted losses must have that commit under that name.

**Test.** `TestFetchFromAnotherRepositoryLeavesAnEmptiedTag` fails without the fix. The script passes.

**Cost.** Such a fetch reads that list.

# XU6: a clone keeps an emptied tag after a restore has returned it

**Found by** a tester of the newest fixes. It is a regression of [XS2](bug-XS2-another-repository-moves-an-emptied-tag.md).

**How it showed.** A clone had a tag that `--accept-loss` had emptied. An intact backup was then restored on every server. That clone's fetch
only warned, and a read at the tag exited 7, while a new clone got the value.

**Cause.** A fetch replaces an emptied tag only if the remote's list of accepted losses names the new commit, and the restore has removed that list.

**Fix.** A fetch that sees an emptied tag stores the commit that it has discarded. A later fetch may return the tag to that commit.

**Test.** `TestFetchReturnsAnEmptiedTagAfterARestore` fails without the fix. The script passes.

**Cost.** That first fetch reads the list of accepted losses.

# YF4: an import of files that separate commits have imported is slow

**Found by** the tester of the last fixes of clients.

**How it showed.** 1,500 edited files took 6.9 s instead of 0.06 s. It was a regression of the search of KB18.

**Cause.** The history was searched once for each of those commits.

**Fix.** One search first excludes the files with new content. The script passes.

**Test.** None, since tests are not timed.

# WL8: an offline export exits 6 if its prefix has a `K` or a non-ASCII character

**Found by** the fourth tester of the clients.

**How it showed.** After `fetch --prefix lab/KIT/`, a second offline export, and an import, waited for the retry timeout and exited 6.

**Cause.** Such a name may have another Unicode form, so every name beside it was listed, which needs the nodes of the other labs.

**Fix.** If those names are at most 16 directories that the tree has in exactly that form, nothing is listed.

**Test.** `TestFetchedPrefixWhoseNameHasOtherFormsIsExportedAgainOffline` fails without the fix, and the script passes with it.

**Cost.** An import no longer warns that the tree has a second form of such a directory, unless the imported directory has both.

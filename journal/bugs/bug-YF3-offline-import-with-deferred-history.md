# YF3: a lazy clone with deferred history cannot import an edited file offline

**Found by** the tester of the last fixes of clients.

**How it showed.** `import` exited 6. It was a regression of the search of KB18.

**Cause.** The download of deferred history ignored `WithoutDownloads`.

**Fix.** It obeys that, and the search ends at the first absent commit.

**Test.** `TestImportOfAnEditedFileNeedsNoDeferredHistory` fails without the fix.

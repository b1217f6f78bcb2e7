# YF1: an edit of an exported file back to an earlier value is a conflict

**Found by** the tester of the last fixes of clients.

**How it showed.** An export had kept another file, or had written an earlier revision. It was a regression of the search of KB18.

**Cause.** The record had one commit for all exported files, so the search started too early.

**Fix.** That part is undone. Only a file whose version was imported has a commit of its own, and is searched.

**Test.** `TestExportedFileMayReturnToAnEarlierValueBesideAKeptFile` fails without the fix.

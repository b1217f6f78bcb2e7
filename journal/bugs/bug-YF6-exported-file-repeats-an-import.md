# YF6: an exported file repeats another clone's reverted import (open as KB18)

**Found by** the tester of the last fixes of clients.

**How it showed.** After a pull and the export of a sibling directory, `import` staged the reverted value.

**Cause.** An exported version has no commit from which to search.

**Fix.** One commit for all exported files was tried, and undone for YF1. This is a case of [KB18](bug-KB18-unseen-history.md).

**Test.** `TestKnownIssueImportOfAnotherCloneIsUnseen` is the expected failure of KB18.

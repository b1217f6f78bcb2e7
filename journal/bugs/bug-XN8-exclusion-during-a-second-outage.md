# XN8: `--exclude` merges a commit whose push is on an unreachable server

**Found by** the tester of the seventh merge fixes.

**How it showed.** Lab 17 pushed to one server, which then went down. Lab 18 had pulled that commit. `--exclude lab/17` merged it if the clone had
seen the head of lab 18 on both servers, or merged it as a local branch.

**Cause.** The check of [TN5](bug-TN5-exclude-after-replacement.md) ran only if the cached heads showed an outage.

**Fix.** The reflog is also read if the merge adds a commit by the author of the excluded head (`addsCommitByAuthorOf`). The check then applies unless every server was read.

**Test.** `TestExclusionRefusesAPushOnAnUnreachableServer` fails without the fix.

**Cost.** `--exclude` reads the added commits. If the labs share an author, or the excluded head is a merge of other labs, it also reads the reflog,
and offline waits for the retry timeout. If the excluded lab has no commit at or just below its fetched head, TN5 remains for these two cases.

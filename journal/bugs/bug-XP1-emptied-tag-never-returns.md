# XP1: a tag stays without keys, although a lab has its commit

**Found by** a tester of the newest fixes. For a tag that no server had any more, it is a regression of [GP4](bug-GP4-name-is-free-after-an-accepted-loss.md).

**How it showed.** Both servers were restored to before a saved tag, and a lazy clone accepted the loss. `repair` in a full lab then restored `main`,
but a read at the tag exited 7 in every new clone.

**Cause.** `--accept-loss` gives such a tag a commit without keys. Every later repair took the saved commit for a diverged one.

**Fix.** A repair returns that tag to a commit that the list of accepted losses has under its name. A lab offers its local tag also after it has
fetched the emptied one. A clone that has the emptied tag replaces it with its next fetch.

**Test.** `TestRepairReturnsAnEmptiedTagToItsCommit` fails without the fix, also for a tag of which only a value was lost. The script passes.

**Cost.** It takes `repair`: a fetch pushes the commit only to a `recovered/` branch. A clone of an earlier release keeps the emptied tag, with a warning.

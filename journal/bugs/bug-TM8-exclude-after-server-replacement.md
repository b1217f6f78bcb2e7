# TM8: MG16 returns after the second server is replaced

**Found by** the tester of the merge fixes.

**How it showed.** After the outage of MG16 and a replacement of the second server, `--exclude` merged the excluded commit, and `revert
A..B` undid it.

**Cause.** Only the two servers' different orders showed that the owner was uncertain.

**Fix.** The owner is also unknown if another branch got the commit without the head with which it first arrived, or has the same head with
an earlier time.

**Test.** A step of `commit_owners.txtar` fails without the fix. The tester's script passes. In that test's first case both labs may now own
the tagged commit, so excluding either is refused.

**Cost.** Both commands refuse after a lab has started from a commit below another's pushed head.

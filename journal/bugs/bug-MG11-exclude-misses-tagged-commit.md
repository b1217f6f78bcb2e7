# MG11: `--exclude` merges the excluded lab's tagged commit

**Found by** the tester of merges.

**How it showed.** Lab 17 pushed a tagged commit with a later one, and lab 18 fast-forwarded to the tag. `--exclude` of lab 17 merged that
commit, and `revert BEFORE..lab/18` undid it.

**Cause.** Only pushed heads had an owner, so lab 18 owned the commit.

**Fix.** A commit belongs to the branch that first contained it, with the ancestors of each pushed head (`readFirstBranches`). Every server
must be read and agree. A tag alone, a gap in the record, or two branches in one entry make the owner unknown, and then `--exclude` and
`revert A..B` refuse. The guess from the commit graph is deleted.

**Test.** `commit_owners.txtar` fails on 0.3. `repro_exclude_misses_tagged_commit.py` passes. The last case of `exclude.txtar` asserted the
deleted guess, and now expects the refusal and its way out.

**Cost.** With a shared commit, both commands refuse for local branches and while a server is down. MG19 is what remains.

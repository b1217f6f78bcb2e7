# MG16: `--exclude` merges the excluded commit after an outage

**Found by** the testers of merges and of histories (H8).

**How it showed.** Lab 17 pushed while the first server was down, and lab 18 brought that commit to the first server. `--exclude` of lab 17
merged it.

**Cause.** The owner came from the merged reflog, which keeps one server's order.

**Fix.** A commit belongs to the branch that first contained it, with the ancestors of each pushed head (`readFirstBranches`). Every server
must be read and agree. A tag alone, a gap in the record, or two branches in one entry make the owner unknown, and then `--exclude` and
`revert A..B` refuse. The guess from the commit graph is deleted.

**Test.** The second case of `commit_owners.txtar`. `repro_exclude_after_partial_push.py` and `repro_exclude_after_outage.py` pass.

**Cost.** As for MG11.

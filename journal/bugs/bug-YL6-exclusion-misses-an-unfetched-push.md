# YL6: `--exclude` merges a commit of the excluded lab after a fetch of only another

**Found by** the sixth tester of the clients.

**How it showed.** Lab 03 pulled a new commit of lab 17. After `fetch origin lab/03`, `merge 'origin/lab/*' --exclude origin/lab/17` merged it, with exit 0.

**Cause.** Only the commits of the fetched `origin/lab/17` were examined.

**Fix.** `merge --exclude` always reads the reflog, and so does `pull` if a server is unreachable. If the excluded branch has moved, a commit that it received first is refused.

**Test.** `TestExclusionRefusesAnUnfetchedPush` fails without the fix. The tester's script passes.

**Cost.** That read. On the loopback, a merge of four labs took 0.02 s as before, 0.3 s with one server down, and 4 s with both down. Then it warns and merges,
which is part of [TN5](bug-TN5-exclude-after-replacement.md).

# XO9: `remote copy` reported a divergence that did not exist

- **Found by** an independent tester's random restores, with repairs in several lazy clones.
- **How it showed.** Each copy exited 3, although the copy's head was an ancestor of the source's.
- **Cause.** `catchup.IsAncestor` stops at a slice whose linked commit is too old. A substitute has commits without links to their parents, and only the fallback link reaches those, through slices of any age.
- **Fix.** If the answer would be no, the walk has met a fallback link, and a parent is unread, it runs again over every link. That reads the commits of the whole history, but only in that case.
- **Test.** `TestAncestorIsFoundBehindAFallbackLink`.

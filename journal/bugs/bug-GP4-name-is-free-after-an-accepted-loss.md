# GP4: a lost name is free after an accepted loss

**Found by** the tester of the operator's tools.

**How it showed.** Both disks were wiped, and `--accept-loss` ran in a lazy clone. The remote then had neither `main` nor the tags, although the manual
promises each a commit without keys. A tag's name could be saved for other values.

**Cause.** Only the refs that a server still had were moved to that commit.

**Fix.** A lost ref that no server has, and that has no usable ancestor, is created at it.

**Test.** `TestRefsThatNoServerHasGetACommitWithoutKeys` fails without the fix.

**Cost.** A clone that has such a head pushes it back to a `recovered/` branch, and no longer to its own name.

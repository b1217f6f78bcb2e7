# MG13: `take` dropped a clean edit without exit code 2

Found by the tester of merges. Taking the whole value of a lab that had not changed the key dropped an edit of main, an ancestor
of the conflicting labs.

**Cause.** The current branch was compared only with the sides that had changed the key.

**Fix.** It is also compared with the taken side.

**Test.** `TestTakingSideWithoutChangeKeepsCleanEditOfAncestor`. Each fails on 0.3. The script that first showed the bug passes.

**Cost.** Such a resolution needs `--discard-clean-edits`.

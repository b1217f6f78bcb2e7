# LB12: after `reset` of a corrupt staged tree, new files are skipped

**Found by** the tester of one lab machine.

**How it showed.** A new file was `stale`, and the warning recommended deleting it.

**Cause.** The failed comparison of the trees was ignored, so the import stayed recorded.

**Fix.** If that comparison finds corruption, every staged import is discarded.

**Test.** `TestResetOfCorruptStagedTreeDiscardsImports` fails on 0.3. The script passes.

**Cost.** None.

# UF3: `clone` changes the remotes of an interrupted clone that is in use

**Found by** a tester of clones, as a lead, and reproduced by the fixer of files.

**How it showed.** A clone was interrupted, and completed with `pull`. A later `clone` of another URL into it changed `origin`, although it failed. Any
later `clone` into it deleted its other remotes.

**Cause.** The clone stayed marked as cloning, and a continued clone replaced the whole configuration.

**Fix.** Once it has a branch or a staged change, only its own URLs continue it. Its other remotes stay.

**Test.** `TestCloneDoesNotReconfigureAnInterruptedCloneThatIsInUse` fails without the fix.

**Cost.** None.

# O11: after `set-url`, `sync` uploads to another repository

**Found by** the tester of the operator's tools.

**How it showed.** A clone that had never reached the first server accepted any repository in its place.

**Cause.** The new URL took the identity of the replaced one, which was empty.

**Fix.** That identity is derived from the other server's.

**Test.** `TestCloneOfOneServerUploadsNothingToAnotherRepository` fails on 0.3. The script passes.

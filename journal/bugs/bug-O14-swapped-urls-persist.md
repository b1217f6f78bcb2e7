# O14: swapped URLs stay refused after their correction

**Found by** the tester of the operator's tools.

**How it showed.** After `set-url` with two new URLs in the wrong order, the right order exited 2 too.

**Cause.** Each URL kept the identity that had only been assumed for it.

**Fix.** Each `set-url` assigns the assumed identities again, in order.

**Test.** `TestNewURLsAreAcceptedInEitherOrder` fails on 0.3. The script passes.

# LB14: a `put` that is repeated after a kill is not durable

**Found by** the tester of one lab machine.

**How it showed.** The second `put` exited 0, and a power loss undid it.

**Cause.** It found its change already made, and synced nothing. `reset`, `switch` and `merge` could do the same.

**Fix.** Taking the write lock first makes an unconfirmed manifest durable. Recovery of a killed export syncs the directories of the
files that it adopts.

**Test.** `TestCommandRepeatedAfterKillIsDurable` fails on 0.3. The script passes.

**Cost.** One rewrite of the manifest after a kill.

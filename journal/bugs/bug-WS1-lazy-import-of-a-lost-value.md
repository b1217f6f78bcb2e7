# WS1: a lazy import of a lost value stores nothing

**Found by** the tester of the fix of VO1.

**How it showed.** A lazy lab imported the intact file of a lost value. `import` and `sync` exited 0, and the key stayed unreadable. After a rename, each `sync` exited 8.

**Cause.** A lazy import only hashes a value that equals a committed one, as a server is expected to have it.

**Fix.** It stores the value if one of its objects is among the accepted losses.

**Test.** `TestLazyImportRestoresALostValue` fails without the fix.

**Limits.** An import reads no server. The clone knows a loss once it has pushed or synced since, or has failed to read the value.

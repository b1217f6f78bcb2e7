# XH4: `verify` appends to `state`

**Found by** an independent tester.

**How it showed.** One server was down during a `remote config`. A later `verify` changed its file `state`, although it promises to write nothing.

**Cause.** Every refresh completes an update that has reached only one member. `ForbidFlags` prevented only the flags, and a fork of the session did not inherit it.

**Fix.** It prevents that copy too, also in a fork. The member is in service by either snapshot, as it is for a read-only key.

**Test.** `TestVerifyWritesNothingToAServerThatHasMissedASnapshot`.

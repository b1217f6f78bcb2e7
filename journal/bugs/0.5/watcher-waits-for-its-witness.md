# A watcher's push takes a fourth round trip

**Found by** a trace of a watcher's sync, while looking for the cause of F4's typical time.

**How it showed.** At 40 ms, each sync took 0.175 s instead of 0.133 s.

**Cause.** The append of a witness needs no reply if the connection outlives the push. Only a connection that was borrowed from another process counted as such, and a watcher is its own agent.

**Fix.** So does every lease of a process that runs the agent. The next lease takes the standby, or waits for those replies instead of logging in.

**Test.** `TestAgentsOwnAppendNeedsNoReplyAndItsNextRequestNoLogin`.

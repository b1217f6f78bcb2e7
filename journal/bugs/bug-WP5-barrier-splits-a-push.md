# WP5: a sync splits a push of several branches beside a full server

**Found by** the second tester of the fixes of pushes. It is a regression of an attempt at [UP5](bug-UP5-hung-writes-delay-replication.md).

**How it showed.** The server that had a push of release 0.3 was full, or its writes hung. A `sync` gave the other server one branch of that push.

**Cause.** A barrier before the replication failed, and made that server unusable. The push then relied on tokens, and those of 0.3 state no group size.

**Fix.** The attempt is undone.

**Test.** `TestWaitForReplicationKeepsUsingAFullServerThatIsAhead` fails with the barrier, which drops that server. The split itself needs a writer of 0.3.
The tester's script passes with both writers and both faults.

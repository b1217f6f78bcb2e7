# A malformed commit from a corrupt slice blocks `gc` (open)

**Found by** the simulation, seed 9700300006687, where a reply was zeroed. Bit rot on one server has the same effect.

**How it showed.** `gc` exited 8 with "the objects in use cannot be listed" and "malformed commit", and freed nothing.

**Cause.** `readCommits` stores the commits of a slice even if they do not match their digest, each under the hash of the bytes that it has read. Nothing refers to such an object.
But while the clone has a finding of corruption, `markUnreferenced` keeps the closure of every stored commit, and fails at one that does not decode. In the test's scenario, a `repair` in that clone ends it.

**Attempt.** In a prototype, `markUnreferenced` skips an unreferenced commit that does not decode. The test then passes. It has had no other test, so it is not applied.

**Test.** `TestKnownIssueMalformedCommitFromACorruptSliceBlocksACollection`.

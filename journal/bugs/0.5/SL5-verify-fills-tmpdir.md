# SL5: `verify` kept every tree node once for each server

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `TMPDIR` got 7 GB for 40 million keys. When it was full, the message blamed the clone's disk.
- **Cause.** The closure check of each server had a store of its own, with the errors of a clone's store.
- **Fix.** The servers share one store of records, and each keeps only its set of hashes. A failed write names `TMPDIR`.
  For a million keys and 5,000 commits on a pair, the peak fell from 161 to 84 MB. The CPU time was 2.9 s before, and 3.0 s after (two runs each).
- **What remains** is one copy of the tree nodes, which the walk of each commit needs in random order.
- **Test.** `TestVerifyOfAPairNeedsTheTemporarySpaceOfOneServer`, `TestSubsetLacksTheObjectsOfAnother`, `TestFullTemporaryDirectoryIsNamedInsteadOfTheClone`.

| option | why not |
|---|---|
| check the servers one after the other | it takes twice as long, and the list of lost values needs both sets |
| keep only the hashes that the nodes refer to, and check that each was found | that proves a whole closure in little space. But any gap, also an accepted loss or an unreached object, needs the nodes to name its commit and key, and so a second download and the same space, just when `verify` matters |
| read each node again from the server | one round trip for each node of the history |

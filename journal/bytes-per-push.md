# The bytes that every push stores

## Problem

A push of one 200-byte value should grow a server by at most 2 KB. **That target is missed.** These are mean bytes from
`bkv-bench bytes --cases small`.

| | 1,000 pushes, before | after | 4,000 pushes, after |
|---|---|---|---|
| tree nodes | 1,569 | 1,569 | 1,667 |
| value, commit and marker | 307 | 307 | 307 |
| header, object table and marker | 916 | 693 | 765 |
| length record | 289 | 291 | 291 |
| object index, slice index and checkpoints | 204 | 182 | 186 |
| total | 3,286 | 3,044 | 3,219 |

The first two rows were separated for 4,000 pushes. The table and its marker take about 220 bytes. The indexes vary with the state of their merges.

## What was changed

A header has about ten links and three commits. A link now omits what it shares with the previous one, and an embedded commit omits what
its parent determines. Together that saves 223 bytes, or 7% of the push, and no reader needs another request. The two were not measured
separately; by the sizes of their fields each gives about half.

## Tree nodes as deltas: not built

This projection compresses each node of the 4,000 pushes with deflate, with an earlier node of its level as the dictionary. It allows only 30
bytes for the record, and so favours deltas.

| | nodes | total |
|---|---|---|
| whole | 1,667 | 3,219 |
| against the last whole node | 466 | 2,018 |
| chains of at most 4 | 571 | 2,123 |
| chains of at most 16 | 374 | 1,926 |

They would just reach the target. But a reader learns of a base only when the delta arrives, and nodes are read one level after another.
A lookup by hash takes up to three round trips, so a lazy `get` of a recent key among 40 million would take up to 18 more, on top of 23. A delta
of a value costs three in all. Lazy merges, the leader of a busy branch and the closure check would pay in the same way. A standard push would
shrink by about 0.1%.

A pull of 2,000 scattered edits reads 5.4 MB among 1 million keys, and 10.7 MB among 40 million; both were measured, with keys of 17 bytes.
Nearly all of it is nodes, so only such deltas could reach 4 MB. A full clone has their bases, so it would lose nothing. But a server that
stored both forms would grow more than today.

## Rejected on paper

| option | saves | reason |
|---|---|---|
| no embedded commits | about 200 bytes | A lazy clone would need a request for each push instead of one for 64. |
| fewer skip links | 28 bytes each | A pull would take more round trips. |
| short hashes in object tables | about 120 bytes | The closure check and repair identify lost objects by them. |

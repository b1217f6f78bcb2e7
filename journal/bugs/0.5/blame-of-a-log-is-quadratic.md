# `blame` of a log is quadratic

**Found** by a tester: 101 s for 4,000 versions of an append-only file that a watcher had imported.

**Cause.** `blame` read and parsed each version three times, and copied the attributions of all of its lines. A version of an append-only file also has many segments.

**Fix.** `findLinePrefixes` reads the newest version, and recognizes an older one as its prefix by the hash in the tree or the manifest. `value.PrefixHasher` hashes the shared chunks once, so a version costs at most its last two
maximal chunks and its chunk lists. A version that is no prefix becomes the next candidate, as before a rotation, and eight such in a row end the search. An append of whole lines extends the array of its parent. Every other pair is compared as before.

| 4,000 versions with 22,800 lines, one run on a busy machine | time |
|---|---|
| before | 104.6 s |
| after, with the same output | 1.0 s |

The old and the new program also gave the same output for 217 runs of `blame` on random histories with merges, truncations, repeated lines, mixed line endings and segments.

**Still quadratic.** A version that ends within a line, since the diff may match that partial line with a later one; a merge; and a table or JSON document. Only the first has a test: `TestKnownIssueBlameOfALogWithPartialLinesHasAQuadraticCost`.

**Cost.** A further sequential read of each candidate, so at most eight for a text without appends. `blame` no longer notices a corrupt old version that it does not read.

**Tests.** `TestBlameOfALogHasALinearCost`, `TestBlameOfAppendsAgreesWithModel`, `TestHashPrefixAgreesWithWrite`.

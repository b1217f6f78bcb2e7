# GP6: the scrub misses a lost commit, and `--accept-loss` takes saved commits for a partial push

**Found by** the simulation, in seed 3000001100029 at 376afd3.

**How it showed.** Both servers had three branches with one lost object in their history. `--accept-loss` moved all three back, and discarded intact commits.
On a single server, the same fault makes `repair` exit 0 although a saved value is lost.

**Cause.** One server counted as having every saved commit, because its scrub had listed none as missing. An intact upload of a commit Y linked to a corrupt one
of its parent X. The scrub took a later upload of both for the substitute of X, before it had hashed that one. When that turned out to be corrupt too, it
required only its head Y, for which it found the first upload. So each vouched for the other.

**Fix.** A pass is repeated if it finds corruption in a pack on which it has already relied. The next one hashes that pack's slices before it relies on them.
That includes the packs of a substitute's parts, and those of a parent without a link. As a second guard, a server does not count as having every saved commit
if one of its own heads would be discarded.

**Test.** `TestScrubListsACommitWhoseSubstituteIsCorruptToo`. `TestAcceptedLossKeepsTheCommitsOfAServerThatSeemsIntact` runs the seed.

**Cost.** One more pass over a server on which two uploads of one commit are newly corrupt.

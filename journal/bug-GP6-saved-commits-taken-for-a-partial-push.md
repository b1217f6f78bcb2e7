# GP6: `--accept-loss` takes saved commits for a partial push

**Found by** the simulation, in seed 3000001100029 at 376afd3.

**How it showed.** Both servers had three branches with one lost object in their history. `--accept-loss` moved all three back, and discarded intact commits.

**Cause.** One server counted as having every saved commit, because its scrub had listed no needed commit as missing. Why it had listed none is unknown.

**Fix.** A server does not count as that if one of its own heads would be discarded.

**Test.** `TestAcceptedLossKeepsTheCommitsOfAServerThatSeemsIntact` runs that seed, and fails without the fix. It is no directed test, so a later change
of the requests can take its fault away.

**Cost.** None.

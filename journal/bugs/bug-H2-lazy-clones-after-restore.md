# H2: commits that lazy clones made alternately are never put back

**Found by** the tester of histories.

**How it showed.** After both servers were restored, no `repair` or `sync` restored them, although each was whole in its author's clone.

**Cause.** A rebuild wrote nothing unless it had every lost ancestor, and a failed push-back hid the head from `repair`.

**Fix.** A rebuild writes the ancestors that it has. A saved head that a lazy clone cannot push back stays under `incomplete/`, and `repair`
exits 8 until it is restored or its loss is accepted.

**Test.** `TestRepairsRestoreTheCommitsThatLazyClonesMadeAlternately` fails on 0.3. The script passes.

**Cost.** It takes one `repair` for each change of author.

**Tried.** Reporting every head that is not restored also reported those that an accepted loss had discarded, and failed
`TestDiscardedHeadIsRestoredOnlyWithItsClosure`. The length record now tells them apart.

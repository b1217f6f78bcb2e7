# GP11: `--accept-loss` drops intact commits behind a lost header (one case open)

**Found by** the fixer of repairs, with a temporary variant of the simulation that also destroys slice headers: in 2 of 700 seeds.

**How it showed.** A commit was lost on every server together with the header of its slice. Its intact parents then got no `recovered/` branch.

**Cause.** Those parents had never been a head. They were in parts of that upload, or in an earlier push that was refused, so only the lost bytes led to them.

**Fix.** The intact commits of the same push, and those before it in its pack, get a `recovered/` branch if no ref includes them. They never become
the head, or the ancestors of a gap.

**Test.** `TestAcceptedLossKeepsTheIntactParentOfAMergeThatIsLostWithItsHeader` fails without the fix. Both seeds pass with it.

**Cost.** After such a loss, a refused push that its lab had abandoned can also appear under `recovered/`.

**Limit.** The servers' files do not relate an upload of another push in another pack to the lost commit. Nor is a commit kept whose parent is not.
Their bytes stay on the server, and a clone that has the lost commit restores them.
One of 3,500 further seeds had that case, and `TestKnownIssueIntactParentInAnotherPackGetsNoRecoveredBranch` is expected to fail. Keeping every
unreferenced commit would give a branch to each refused push of every lab.

# KB12: a new clone exits 8 even after `--accept-loss`

**Found by** the review of the design.

**How it showed.** With an ancestor's commit object lost everywhere, every new clone failed.

**Cause.** A clone required the whole history, and nothing recorded that a commit was given up.

**Fix.** The lost commit is recorded as accepted, its children get uploads without a link to it, and its ancestors a `recovered/` branch. A
lazy clone defers a history with such a gap. **Still open:** full clones exit 8, as they do after a lost value.

**Test.** `TestAcceptedLossOfAnAncestorsCommitObjectPermitsNewClones` fails on 0.3. The script passes.
`TestFullCloneAfterTheAcceptedLossOfAnAncestor` is the expected failure.

**Cost.** Commands that need the history across the gap exit 8.

**Tried.** Writing the descendants again made full clones work, and caused TR2 and TR3. It was undone.

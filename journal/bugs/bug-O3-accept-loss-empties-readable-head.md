# O3: `--accept-loss` empties a readable branch and tag

**Found by** the tester of the operator's tools.

**How it showed.** One overwritten value of a push of 10 commits was corrupt. `main` and a tag moved to a commit without keys.

**Cause.** A head was judged by its whole upload.

**Fix.** A head stays unless it has lost an object of its own. It then moves back commit by commit, and its intact values get a `recovered/`
branch. The parents of a lost commit object are inferred from its upload and from the ref's previous head.

**Test.** `TestAcceptedLossOfAnOverwrittenValueMovesNoRef`, `TestAcceptedLossOfAHeadKeepsItsParentInTheSamePush`,
`TestAcceptedLossOfAMergeKeepsBothSides`, `TestAcceptedLossOfAHeadsValueKeepsItsOtherValues` and
`TestAcceptedLossOfATreeNodeKeepsTheKeysOfTheOtherNodes` fail on 0.3. The script passes.

**Cost.** The lost value stays in the history, so full clones exit 8, as they did with one push for each commit.

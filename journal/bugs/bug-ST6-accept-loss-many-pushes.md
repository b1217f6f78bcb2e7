# ST6: `--accept-loss` empties a branch after more than 1,000 lost pushes

**Found by** the tester of limits.

**How it showed.** With 1,010 lost pushes, `main` got a commit without keys instead of its intact third commit.

**Cause.** Only the last 1,000 heads were searched.

**Fix.** The search follows the commit graph without a limit.

**Test.** `TestAcceptedLossOfManyPushesKeepsTheIntactOnes` fails on 0.3. The script passes.

# GP11: `--accept-loss` drops intact commits behind a lost header

**Found by** the fixer of repairs, with a temporary variant of the simulation that also destroys slice headers: in 2 of 700 seeds.

**How it showed.** A commit was lost on every server together with the header of its slice. Its intact parents then got no `recovered/` branch.

**Cause.** Those parents had never been a head. They were in parts of that upload, or in an earlier push that was refused, so only the lost bytes led to them.

**Fix.** The intact commits of the same push, and of every earlier upload on that server, get a `recovered/` branch if no ref includes them. That
includes one whose own parent is lost or incomplete. They never become the head, or the ancestors of a gap. If the lost commit was never saved, only
its push and its pack are searched, and only complete histories are kept.

**Test.** `TestAcceptedLossKeepsTheIntactParentOfAMergeThatIsLostWithItsHeader`, `TestAcceptedLossKeepsAnIntactParentInAnotherPack` and
`TestAcceptedLossKeepsAnIntactParentWhoseOwnParentIsCorrupt` fail without the fix. A harsher variant also destroyed 15% of all commit records with their
headers. In its 1,000 seeds, a search of the same pack alone left an intact commit without a ref in 8, and this fix in none. Five other seeds of it fail with
both: `--accept-loss` fails in four, and a later `status` says `saved: false` in one.

**Cost.** The servers' files do not say which upload was the parent. So after such a loss, every earlier push that a lab had abandoned appears under `recovered/`.

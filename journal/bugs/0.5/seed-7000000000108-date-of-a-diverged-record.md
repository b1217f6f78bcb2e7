# Seed 7000000000108: a date omits a saved push after a divergence and a second loss

**Found by** a seed of CI, on a commit that did not land.

**How it showed.** A restored server accepted a diverged push while the other was unreachable, and its return merged both heads. The other server was then filled from it. `main@{DATE}` gave a head that a saved push had replaced by that date.

**Cause.** The restored record never gets the moves that only the other server had. Its own push names the last common head as its predecessor, so the record shows no gap there.

| option | outcome |
|---|---|
| Put the other server's moves in a gap file | Both sides have used the same sequences, so there is no gap for them. |
| Date the healing merge from the fork | Both servers get that move, so the dates would be refused while the intact one still knows them. A conflict leaves no merge. |
| **The reader asks the `recovered/` branch, which the return keeps for the diverged head** | Chosen. It needs no write, and covers the records that release 0.5 has healed. |

**Fix.** A date is refused if the move before or after it on every usable server is not mirrored, precedes a return to service, and is contained in a `recovered/` branch of that ref.

**Cost.** Such a date lists the `recovered/` branches. On a branch that has one, the dates around an earlier partial push are refused too.

My first fix looked only at the next move. Seed 7000000000305 then gave the unsaved head for a date within a split, which a sync had merged before the loss. That case remains if no step has run during the split, since there is then no `recovered/` branch.

**Tests.** `TestDateOmitsNoSavedPushAfterADivergenceAndASecondLoss`, `TestDateInASplitIsRefusedAfterAServerIsReplaced`.

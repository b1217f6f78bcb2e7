# H8: `reflog` lists an older push as the newer one after an outage

**Found by** the tester of histories.

**How it showed.** A push that reached the returning server late was listed after a later push.

**Cause.** The merged list took the original's time, but the copy's position.

**Fix.** A move's position comes from the server that got it first.

**Test.** `TestReflogListsACatchUpAtItsOriginalPosition` fails on 0.3. The script passes.

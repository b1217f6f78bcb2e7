# XR1: a late refused push displaces salvaged ones

**Found by** the tester of the fixes of remotes.

**How it showed.** Two entries were zeroed. A refused push between two saved ones became `main`, and `repair` exited 0. It was a regression of the fix of XC5.

**Cause.** The refused push expected a missing token, so it was taken as accepted. That fix then counted the saved token as replaced.

**Fix.** A head is salvaged too if the next update expects another token. The last head with a receipt, or whose token an update expects, comes first, so it keeps the branch.

**Test.** `TestLateRefusedPushDoesNotHideSavedOnes` fails without the fix. `TestSalvageKeepsTheLastSavedHead` generates records with gaps, refusals and offers.

**Cost.** A refused push can appear under `recovered/`. Without receipts it can get the branch, as in 0.3, and the saved head is then under `recovered/`.

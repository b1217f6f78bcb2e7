# UP6: a leader splits a push by merging the offer of a sync that the group check has stopped

**Found by** the tester of the fixes of pushes.

**Cause.** The group check of LIM9 preceded only a commit, and not the offer of a refused sync. The leader had no token that showed the group.

**Fix.** While the other server has failed, the check also precedes an offer.

**Test.** `TestLeaderSplitsNoPushByMergingAnOffer` fails without the fix. The tester's script passes, but it already did just before this fix.

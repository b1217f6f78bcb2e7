# TO8: the second loss of a restored value counts as accepted

**Found by** an independent tester, on 9dcd9345.

**How it showed.** A loss was accepted, and a clone restored the value. After bit rot in the new copies, `verify` reported only accepted losses, and a plain `repair` gave the value up with exit 0.

**Cause.** `absent` listed the object for good, and nothing said which damage the operator had accepted.

**Fix.** `--accept-loss` lists its damaged slices as `accepted`. An accepted object that another damaged slice has had is a new loss. If that slice's table is lost too, any accepted object that is still missing may have been in it, so the repair asks for `--accept-loss` again. That is a cost: it can ask although the old loss is the only one. An acceptance of 0.5 that was interrupted also needs the flag again.

**Test.** `TestSecondLossOfARestoredValueIsNoAcceptedLoss`

# GP2: `verify` reports a loss after a power loss that lost nothing

**Found by** the simulation, in seed 900228618 at f50ad53.

**How it showed.** `verify` exited 8 because `lengths` "has 1950 bytes, and had at least 1990".

**Cause.** A power loss removed an unsynced entry during the replay. Its author then appended the same bytes, so the record seemed unchanged when `verify` confirmed the finding.

**Fix.** A record that was short and has its position again has changed, so `verify` starts again.

**Test.** `TestVerifyAcceptsAnEntryThatIsAppendedAgainAfterAPowerLoss` fails without the fix. The seed passes at its commit with it.

**Cost.** None.

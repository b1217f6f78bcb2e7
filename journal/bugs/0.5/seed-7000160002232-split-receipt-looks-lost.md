# Seed 7000160002232: a reader of one server reports a loss that has not happened

**Found by** 1 of 12,000 new schedules on aeb751ce.

**How it showed.** After the faults, a clone of the second server alone failed with "has no intact entry before offset 1244, where one was saved", and took that server out of service. No data was lost.

**Probable cause.** The witnessed position is the end of an append of 32 bytes, which a late append of the same push had split into pieces. `checkWitnessedTail` allows for a split entry and for a whole receipt, but not for a split receipt. That is the kind of [N15](N15-split-append-looks-lost.md).

**Open.** No fix was tried, and it has no directed test. The seed replays only at that commit.

# FL5: after one slow push, a black hole cost seconds

- **Found by** the measurement of 3,000 labs at 9dcd9345.
- **How it showed.** After a slow push and 15 idle seconds on a fast link, a push with a black hole took 4.6 s instead of 0.5 s. A storm's p99 was 4.9 s when 90% had ended by 2 s.
- **Cause.** The timeout was TCP's smoothed round trip, which does not decay without traffic. [Seven other values](../../fresh-stall-timeout.md#what-outlived-its-cause) outlived their causes too.
- **Fix.** An estimate expires, and the standby's latest ping decides.
- **Cost.** The first version slowed a burst of 3,000 pushes by 0.8 s. Now a black hole under load waits at least 1 s, and a server gets about a sixth more packets in such a burst.
- **Tests.** `TestLossTimeoutUsesOnlyARecentQueue`, `TestLatestPingDecidesWhetherALossShowsADeadConnection`, `TestSlowRaceDoesNotDelayTheNextOne`, `TestResetDuringARaceReleasesTheStandby`, `TestBlackHoleIsReportedWhileSSHDIsStarved`.

# KB37: `remote status` reports health after a restore

**Found by** the final check of 0.3; the review of the design reproduced it.

**How it showed.** The second server lost its last push and looked merely behind. The author's next sync then took it out of service. A
warning also blamed an earlier URL for every kept head.

**Cause.** The first server's record had no position of the second behind that push.

**Fix.** A push that ends on both servers appends that position to the first, unless it has one. The case of two restored servers is O7. The
warning is corrected.

**Test.** `TestNewClientNoticesThatEitherServerHasLostTheLastPush` fails on 0.3. The script passes.

**Cost.** Each push takes one more round trip, and on the first server two more fsyncs over OpenSSH (five instead of three) and 90 bytes of
`lengths`. `TestRoundTripCounts` and `TestFsyncCountOfAPushOverOpenSSH` count that. It also changes a fault test: each limit of
`TestRoundTripCountAfterAResetDuringAnAppend` includes that round trip.

**Not reproduced.** `replicated_percent` at 0 with 61% of the bytes copied. By reading, the field counts bytes of the length record as
documented, and one large push is a few entries.

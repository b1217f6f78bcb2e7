# A push from a clone that is far behind takes a round trip for each missed push

- **Found by** an independent tester, on the real programs: 15.7 s for 150 pushes at 100 ms. It also made a slow `sync --resolve` outlast its reservation.
- **Cause.** A push must know whether the server's head contains its commit. It followed the links of the slices, and each names only the previous push.
- **Fix.** From four generations on, it reads the moves above its own generation from the record, and their slices together. The answer still comes from the hashes of the commits.
- **Cost.** One or a few reads of the record. A clone that is 150 pushes behind takes 6 round trips, against 153.
- **Left.** The pushes of other branches that those moves have merged are still followed one by one, and so are all in the comparisons of a healing.
- **Test.** `TestPushOfACloneThatIsManyPushesBehindTakesFewRoundTrips`.

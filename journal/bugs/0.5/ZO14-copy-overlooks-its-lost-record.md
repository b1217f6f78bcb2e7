# ZO14: between two passes, a copy overlooks a record that it has lost (open)

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A tag's record on the offsite copy was deleted, and the next run exited 0 without it. The first run after the pause restored it.
- **Cause.** Between two passes a run trusts the destination's marks, so that it costs only what is new. It is the rest of [OP4](OP3-copy-lacks-a-saved-ref.md). An hourly job meets it above about 6,000 refs. A replacement checks every ref.
- **Attempt.** A check of every mark in each run. The run after one push, beside 100 tags, then takes 616 requests, and `TestRepeatedCopyCostsOnlyWhatIsNew` allows 236. That grows with the refs.
- **Not built.** A comparison of the record listings with those of the last run. It takes up to 512 listings, twice a run, and misses corrupt bytes.
- **Test.** `TestKnownIssueCopyOverlooksItsLostRecordBetweenTwoPasses`.

# A seed of the simulation did not replay exactly

**Found by** CI, where `TestReplayOfLosses` got two traces for seed 7000000000001.

**How it showed.** Two equal listings of a repair were answered in either order. The trace depended on the seeds that the process had run before, and differed in about one run of twelve besides.

**Cause.** It was in the simulator. Over 256 goroutines were runnable, so Go moved some to its global queue. It polls that queue at every 61st scheduling decision of the process.
I first blamed a collection at the memory limit, but the run allocates only 749 MB.

**Fix.** The simulator's runtime takes from that queue only when the local one is empty. 180 runs of the seed, half of them after another seed, then had one trace.

**Test.** `TestReplayOfLosses`, unchanged.

**Undiagnosed.** [Seed 8000220001268](seed-7000220001304-series-repeats-the-scrub.md) of an earlier commit had a step with over 150,000 requests, and failed only after other seeds. This cause would explain that dependence, but not the requests.
A seed replays only at its own commit, which lacks this fix, so its failure stays undiagnosed.

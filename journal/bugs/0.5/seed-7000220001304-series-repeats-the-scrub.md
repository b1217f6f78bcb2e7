# A series of steps scrubbed a small remote in nearly every step

**Found by** the simulation, seed 7000220001304.

**How it showed.** One background process sent over 150,000 requests, which the simulation takes for a livelock.

**Cause.** It was none: with a higher bound, in a scratch copy, the seed passed. The ancestry index advanced by one commit at a time, so the series had about 20 steps. The pause after a pass of the scrub follows the bytes that it has read, and was shorter than a step.
So most steps listed and hashed both servers again, with about 10,000 requests each. A real series with a long backlog of an index does the same to a store of up to about 20 MB, until the clone's daily limit is used up.

**Fix.** A pass that has begun during a series is followed by another in that series only at its daily or weekly interval.

**Cost.** Damage that occurs during a series, which lasts up to 10 minutes, can wait for the next one.

**Test.** `TestSeriesOfStepsBeginsOnePassOfTheScrub`. The seed passes with the fix and the unchanged bound.

Seed 8000220001268 was reported with the same message. With the simulator of that commit it passed alone, and failed again in the range 8000220001100:8000220001500 with one worker.
Three traced runs after different earlier seeds passed, and differed from each other, so some state outlives a run. A collection at the memory limit is not the cause of the lone run's result, which had none.
One trace showed three series with over 30,000 requests each, one of them across a return to service. That fits this cause and that of [seed 9500260000020](seed-9500260000020-old-clock-reading-looks-stopped.md), but neither is shown.

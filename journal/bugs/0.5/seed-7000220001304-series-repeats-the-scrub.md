# A series of steps scrubbed a small remote in nearly every step

**Found by** the simulation, seed 7000220001304.

**How it showed.** One background process sent over 150,000 requests, which the simulation takes for a livelock.

**Cause.** It was none: with a higher bound, in a scratch copy, the seed passed. The ancestry index advanced by one commit at a time, so the series had about 20 steps. The pause after a pass of the scrub follows the bytes that it has read, and was shorter than a step.
So most steps listed and hashed both servers again, with about 10,000 requests each. A real series with a long backlog of an index does the same to a store of up to about 20 MB, until the clone's daily limit is used up.

**Fix.** A pass that has begun during a series is followed by another in that series only at its daily or weekly interval.

**Cost.** Damage that occurs during a series, which lasts up to 10 minutes, can wait for the next one.

**Test.** `TestSeriesOfStepsBeginsOnePassOfTheScrub`. The seed passes with the fix and the unchanged bound.

Seed 8000220001268 was reported with the same message. It passed in three replays with the simulator of that commit, in which no process sent over 37,000 requests, so its cause is unknown.

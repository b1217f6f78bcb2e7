# The other server's scrub could postpone the healing of a slice

**Found by** CI, where `TestStepRetriesASliceThatWasLostOnlyDuringAnOutage` failed. On a busy machine it failed in 22 of 320 runs.

**How it showed.** The scrub had found a slice lost while the other server was down. The first step after that outage did not restore it, so that server alone still had no intact copy.

**Cause.** Both members are scrubbed at once, within one daily limit. The returned server's pass was due, and could use up that limit before the other had begun its retry.

**Fix.** Such a retry gets one batch even without a remaining budget. The test then passed 240 times. Further lost slices wait for the next step, as before.

**Cost.** That step can exceed `scrub-bytes-per-day` by one batch of listings and one slice.

**Test.** `TestStepRetriesALostSliceAlthoughTheScrubLimitIsUsedUp`.

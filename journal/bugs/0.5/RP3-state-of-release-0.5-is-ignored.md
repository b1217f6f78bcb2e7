# RP3: the push state that release 0.5 stores after an upgrade is ignored

**Found by** a review of the fix of [TC5](TC5-power-loss-of-a-lab-forgets-a-push.md). Release 0.5 does not have it.

**How it showed.** The new program pushed, and a 0.5 program then made a partial push from the same clone. The next push exited 0 without reading that back, and one server kept a corrupt copy.

**Cause.** Release 0.5 rewrites the state without `SyncCount`, so the older durable copy counted as newer.

**Fix.** A state without a count may be newer, or rolled back by a power loss. Its unsaved uploads are therefore added to those of the durable copy.

**Test.** `TestPushReadsBackAnInterruptedOneThatTheEarlierReleaseMadeAfterADurableCopy`.

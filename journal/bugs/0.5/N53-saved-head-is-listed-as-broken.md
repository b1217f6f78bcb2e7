# N53: `verify` reports a saved head whose slice was listed as broken

**Found by** seed 9000040200840.

**How it showed.** Healing had listed a slice in `absent`, and removed its unsaved branch. The same slice later became the head again, and `verify` exited 8 until a `repair`.

**Cause.** A push wrote its expired upload again at the same address. A catch-up can do so too. A line of `absent` is permanent, and every walk skipped a listed move.

**Fix.** An expired upload gets new addresses ([N1](N1-expired-upload-is-trusted.md)). A walk skips a broken move only while it is not the last one of its record.

**Cost.** None.

**Tests.** `TestHeadWhoseSliceWasListedAsBrokenIsVerified`.

# SM10: a download panics if a request fails after the last object has arrived

**Found by** the simulation, with seed 900177331 at 60a365c, and two later ones.

**How it showed.** A push crashed while it read its values back.

**Cause.** No object was missing, which counted as an accepted loss of all missing objects. The message named the first of them.

**Fix.** The download returns the error of the request.

**Test.** The seed passes. `TestDownloadReturnsTheErrorOfARequestIfNoRequiredObjectIsMissing` panics without the fix: it fails the request for an
abbreviated hash, which is optional and so never counts as missing.

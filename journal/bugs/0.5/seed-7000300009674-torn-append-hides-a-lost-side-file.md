# The trailer of a failed append hides the loss of its side file

**Found by** the simulation, seed 7000300009674 at 11639ea7. The bug is open.

**How it showed.** A push exited 0, although its single server had no intact copy of its slice. `verify` reported that slice.

**Cause.** A power loss zeroed 66 bytes inside the push's append, and kept its trailer. The push rightly wrote a side file. While it still ran, the server came back with that acknowledged file shortened.
After its entries, a push reads the trailer of each slice, and accepts it from any file. It found that of the append, which it knew had never counted.
The limits of the guarantees allow a loss during a push to go unnoticed, but this push had read the short side file.

**Tried.** The uploader remembers which slices it has written as side files. For those, the push probes only the side file, and without a trailer there it verifies the whole slice, or reports a loss.
That adds no request without a loss. The test and the seed pass with it. It is not in this release, since it changes the verdict of a push, and came after the last long run of the simulation had begun.
It does not cover a later push that links to such a slice.

**Test.** `TestKnownIssueTrailerOfATornAppendHidesTheLossOfItsSideFile`, on one server and on a pair. In `TestPushNoticesTheLossOfItsSideFileBesideATornAppendWithoutATrailer` the trailer is zeroed too, and the push is not saved.

# TP14: a pull that reads corruption stores no findings

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** After a pull from a corrupt second server, or past a corrupt header, `status` said saved, and the next push rewrote
nothing.

**Cause.** Only a download by hash stored findings, and it asked the first server first. A corrupt header made the other server supply
everything.

**Fix.** The download first asks the server whose slices were read. A corrupt header is a finding, and up to 4,096 of the objects that it
hid are read from that server by hash.

**Test.** `TestPullStoresTheCorruptionOfEitherServer` fails without the fix. The tester's script passes.

**Cost.** Those objects are downloaded twice.

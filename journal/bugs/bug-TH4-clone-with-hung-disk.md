# TH4: `clone` of a local-path pair hangs on a hung disk

**Found by** the tester of the fixes of hangs.

**How it showed.** With a first disk that answered no request, `clone` into a new directory never ended.

**Cause.** The check that the directory is not the remote itself called `stat` on each server first.

**Fix.** It does so only if the directory exists. A clone into an existing directory still waits for that disk.

**Test.** A hung `stat` needs FUSE and root, so only the tester's script shows it. It passes.

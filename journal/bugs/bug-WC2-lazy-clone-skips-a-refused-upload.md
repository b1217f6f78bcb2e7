# WC2: a lazy clone cannot push after it has pulled a refused upload

**Found by** the fourth tester of the core.

**How it showed.** The second server failed during the upload of a refused push. That lab synced, a lazy clone pulled and committed, and the first server lost its
disk. The lazy clone's push exited 8.

**Cause.** The entry of the refused upload announced no [receipt](bug-KB24-lazy-clone-after-killed-writer.md) and had no flag, so it counted as sent to both servers. So did an offer.

**Fix.** A push without any update counts as a single copy, which also covers the parts of a killed push. An offer announces a receipt, and never gets one.

**Test.** Both cases of `TestLazyCloneCanPushAfterPullingAnUploadOfAnEarlierCommand` fail without the fix. The tester's script passes.

**Cost.** During an outage, a lazy clone may download such an upload although both servers have it. The offers of earlier releases keep the old limits.

# YO5: a tag that only the second server has retained is never restored

**Found by** the tester of the operator's tools.

**How it showed.** Server 2 was restored, and server 1 was empty. `repair` exited 8, and `--accept-loss` emptied the tag.

**Cause.** Only the first server gets a tag from a clone, and it was given only the slice on its own disk.

**Fix.** The search of [YO4](bug-YO4-lazy-clone-forgets-a-retained-push.md) reads both servers.

**Test.** `TestRepairRestoresATagThatOnlyTheSecondServerHasRetained` fails without the fix. The script passes.

**Cost.** That of YO4.

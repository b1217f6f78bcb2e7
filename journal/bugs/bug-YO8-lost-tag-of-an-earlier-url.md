# YO8: after a restore at new URLs, no command reports a lost tag

**Found by** the tester of the operator's tools.

**How it showed.** `fetch`, `sync`, `repair` and `verify` exited 0 without a warning.

**Cause.** Only the repair of an empty remote compared the tags of earlier URLs with the servers.

**Fix.** A fetch that selects such a tag warns while every server lacks it.

**Test.** `TestFetchWarnsOfATagThatTheNewURLLacks` fails without the fix. The script passes.

**Cost.** None.

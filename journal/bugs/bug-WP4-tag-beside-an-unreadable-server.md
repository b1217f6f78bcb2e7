# WP4: a restored server accepts a lost tag's name beside an unreadable server

**Found by** the second tester of the fixes of pushes.

**How it showed.** As [LIM7](bug-LIM7-lost-tag-name.md), with a second server that answered, and lacked `format` or `lengths`.

**Cause.** Any loss counted as an answer, also one from before the record was read.

**Fix.** A new tag needs the record of the second server, by the rule that selects the servers to compare.

**Test.** Both cases of `TestRestoredServerAcceptsNoTagBesideAnUnreadableServer` fail without the fix. The tester's script passes.

**Cost.** No new tag until the healing of such a server has begun.

# Seed 8000052000174: a fetch keeps a cached head that a rollback has removed

**Found by** the simulation, on a prototype of the marks.

**How it showed.** A single server was rolled back in place. A later fetch returned a head whose record was gone, and did not push it back.

**Cause.** The clone had taken its cursors, and then read an entry that was pushed in between. The rollback removed that entry and its note, but no note of a cursor. Marks play no part.

**Fix.** An entry whose note may follow the cursor stays outdated until a second read. After notes, that is an entry behind the last noted base, which the next fetch would read anyway. After a listing, it is a move that is dated after the file time of its feed. That misses a push in the same second as the previous note of the feed, if the restored state is from that second too. Reading the feeds again after the listing would be exact, but costs every clone a round trip and 16 requests for each server.

**Test.** `TestRollbackRemovesACachedEntryWhoseNoteFollowedTheCursor`. `TestKnownIssueRollbackToTheSecondOfAListingLeavesACachedEntry` is expected to fail.

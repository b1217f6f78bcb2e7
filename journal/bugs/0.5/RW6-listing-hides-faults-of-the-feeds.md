# RW6: the simulation hardly tests the feeds

**Found by** an independent tester, with mutants of the client. It is a weakness of the tests alone.

**How it showed.** A mutant that ignores the notes of tags failed 15 of the 100 seeds from 5000000000000 before the listing of a9b0fc8f, and none with it. One that ignores all notes failed 54, and then 3.

**Cause.** Each check of the heads follows a fetch or the pull of a pattern, and those now list the records. A plain `pull`, `ls-remote` and `reflog` still depend on the feeds.

**Fix.** Half of the seeds run those commands without the listing. The mutant of the tags now fails 7 of the same 100 seeds.

**Test.** The seeded schedules. `TestChecksCatchEachMutation` has no mutation of the notes of tags, or of an incomplete feed.

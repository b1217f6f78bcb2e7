# WC4: a push exits 0 on a corrupt commit inside another ref's unsaved range

**Found by** the fourth tester of the core. It is a remaining case of KB1.

**How it showed.** During an outage a lab tagged a commit, and pushed `main` twice. A bit of the tagged value flipped. `push origin v1` then exited 0, and
the first server could not serve `v1`. One partial push of two commits, and a branch at the first, does the same.

**Cause.** A push read an unsaved range back only if the range's head was in its history.

**Fix.** It also reads back the part of any other range that is in its history. The range then stores that part's head, so that it is read once.

**Test.** The four cases of `TestPushReadsBackTheUnsavedCommitsThatItSharesWithAnotherRef` fail without the fix. The script passes.

**Cost.** While another ref has an unsaved range, a push lists its commits locally. That was not timed.

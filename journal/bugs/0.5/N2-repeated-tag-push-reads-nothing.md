# N2: a repeated push of a tag exits 0 with one copy

**Found by** the independent check of 9dcd9345.

**How it showed.** Bit rot hid the entry of a saved tag on one server. Pushing the tag again exited 0.

**Cause.** A tag that the clone had saved got no request, since it never moves.

**Fix.** That case is deleted, so a tag is read like a branch.

**Cost.** `push --tags` takes two requests on each server for each saved tag, and one for each distinct slice: 400 more for 100 tags on a pair. It takes no fsync.

**Tests.** `TestRepeatedPushOfATagNoticesThatItsEntryIsLost`.

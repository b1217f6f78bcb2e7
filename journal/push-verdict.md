# One verdict for a push

## The problem

Five pieces of code decided whether a push's data was on a server: the commit, its variant for a void entry, the check of an offer,
the listing after an unfinished push, and the idle sync. They shared two fields of the session and two stored flags. Reading found
five gaps between them ([final-check.md](final-check.md)), and a million schedules had 18 failures from them ([simulation.md](simulation.md)).

The common cause: the clone did not know which of its uploads a head might depend on, so each piece guessed.

## The decision

The clone stores each upload before its entry, as `ServerState.UnsavedUploads`. Ancestry selects the uploads that a head may depend on,
and `upload.ConfirmPacks` judges them. The caller passes the epoch in which it read the head, so no later read can move that baseline.

Each test fails on b7c6484. The names lack the `Test` prefix.

| fault | test |
|---|---|
| A refresh hid a completed repair | `RepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck` |
| A failed read of the epoch was a warning | `PushIsNotUpToDateIfItCannotReadTheEpochOfAMarker` |
| A new commit skipped the check of an unfinished push | `NewCommitIsNotSavedIfAPartOfTheInterruptedPushIsLost` |
| An offer was not checked after a fence | `SyncChecksItsMergedOfferAfterAFence` |
| A marker's flag outlived its push (the test counts the extra read) | `PushDoesNotInheritTheMarkerOfAnEarlierPush` |
| A void entry flagged an intact server (130904822, 120177544) | `VoidEntryReportsNoLossIfACopiedCloneHasCommittedItsRange` |
| A push built on its corrupt refused upload (120082118 and the partial pushes) | `PushSendsACorruptRefusedUploadAgain` |
| Zeros hid the last slice of an interrupted push | `RepeatedPushDetectsZerosInTheLastSliceOfTheInterruptedPush` |

The requests have changed, so the seeds themselves cannot be replayed on the fix.

**130559329** sampled the upload of a saved push. Right after that push, the simulation corrupted the clone's state file. The later sync
then sampled exactly the end of that push's part. So the clone had evidently fallen back to the file's previous version, which still listed the parts.

**Cost.** The product code grew by about 360 lines, although the aim was to shrink it: the stored uploads, the check before reuse and the
search for copies are new. Each entry that moves a ref is preceded by one more unsynced write of the state, which was not timed. A push still
takes three round trips. A push of 24 MB that is killed at 60% and resumed moves 1.080 times its bytes, against 1.084 before.

## What failed

| option | result |
|---|---|
| Any committed upload that differs is a loss, in its own epoch | 3 of 400 seeds failed. Healing replaces a slice without an epoch, and a restored record may not commit an upload's dependencies. So the check asks the slice index for a copy, and limits lengths to the committed ones. That also made special cases for earlier epochs and void entries unnecessary. |
| Reuse early replies if the requests are equal | 1 of 4,000 seeds flagged an intact server. A size request does not name the length, and the head had moved within its pack. |
| Count every linked slice of the same push as a part | 2 of 4,000 seeds. The first branch of a push had a copy, but not as a part of the second. |
| Trust the samples after a repair | By reading: bytes can differ while every object is intact, so the clone would flag the server for ever. `LossEpoch` ends that. |
| Set `LossEpoch` when the push detects the loss | If the stale flag could not be written, a fence passed for a repair, and the next push exited 0 (`FenceDoesNotOverruleALossWithoutAStaleFlag`). It is now set once the flag has been read back. |
| Count any other upload of the head as a copy | A resumed upload links to the same corrupt part (`UploadThatResumedACorruptPartIsNoCopy`). The check now reads the header of the copy. |
| Walk the headers to learn whether a head depends on an upload | Not built. The walk has no bound if the answer is no. |
| Never reuse a small refused upload | Not built. The check runs beside the upload, so it adds no round trip to save. |

## Why the remaining limits stay

A client has only list, read, append, replace, mkdir, truncate and delete. None is conditional on a file's content, and none covers two files.

| limit | argument |
|---|---|
| Every server loses a commit, or some branches of a push | The bytes exist only in the clones that fetched them. |
| A push exits 0 on top of an unnoticed loss | A range that no request reads can change without changing any reply. Excluding that means reading the whole history in each push, and it could still change after its read. An upload of which the clone has no digests is such older data: one from another clone, from a lost state file, or from a push of 0.2 that was interrupted after its entry. Refused uploads of 0.2 are no longer reused. |
| A restore during a push (110936084) | The check needs several requests, and a restore can fall between any two. If two restores alternate between disks that each have the range being read, every reply equals that of an intact server. That holds for any number of repeated reads. Even one restore after the last reply has the same result, and healing treats both alike. |
| A restored server, or a copy, looks current | Its replies are exactly those that it once rightly gave. Only newer knowledge can contradict them. |
| A request from before a restore | Whatever a client reads before a truncate, it can be paused between that read and the request. The server cannot refuse the request, and the restore has removed the seal that made it safe. Only a protocol that never truncates avoids this, and a rollback must truncate. |
| A fetch returns a push that one server has | The two appends cannot be atomic. A reader that reaches one server cannot tell a saved push from a partial one, unless the push writes again, and that write has the same problem. |
| A branch diverges; a tag needs the first server | During a partition, either both sides accept writes or one side refuses. Branches can be merged and take the first choice, tags the second. |
| A full disk | An append needs space. |
| A wrong clock | A time can be checked only against another clock. |

One former limit is a choice: an early commit can exit 5 where a push that read both tails first would exit 3. It costs no data, saves a
round trip, and is now described with the exit codes.

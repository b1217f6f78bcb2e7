# Unexpected errors in the last simulation run

These seeds failed at commit 70bdbc10, because the faults did not explain a command's error. None lost data. No check or exemption was changed.

| seed | error | result |
|---|---|---|
| 9700040000673 | An intact server "has lost data" | Fixed |
| 9000040000862 | A server "holds no remote", with the advice `remote init` | Fixed |
| 40000569 | A sync's pull conflicts after its commits were saved | A true conflict; [known issue](../docs/known-issues.md#refusals) |
| 6000040001047 | `remote gc` finds a slice header unreadable | A refusal; [known issue](../docs/known-issues.md#refusals) |

## 9700040000673: a witness of a split entry

A reader with one URL of a pair reports a loss if a witness points two windows or more behind the end of the last intact entry. It computes that end from the entry's length.
Here a late append of 392 bytes landed inside the second frame of an accepted entry. So the entry's anchor, which the witness names, was 392 bytes behind that end.
The schedule's `gc` played no part. In the directed test the reader also takes the intact server out of service.

The check already accepted a receipt behind torn appends. It now also accepts a witness whose anchor is that of the last intact entry, since the witnessed append is then that entry.
`TestReaderOfOneURLAcceptsAnEntryThatOtherAppendsHaveSplit` fails without that.

By the code, two rarer interleavings still give that false report: a split of the witnessed receipt itself, and a later accepted entry, without a witness, inside the witnessed one.
No seed has shown either. The first leaves no frame that ties the anchor to an entry.

## 9000040000862: one corrupt reply for the format file

A restore had left only the file `format`, and the clone had no state of the remote. The reply to its one read of that file was partly zeroed, so the file counted as somebody's document.
Such a reply would also have hidden an old format, a newer one, or a running upgrade. `remote init` would have read the file again by itself.

The search for the store directory now repeats the read until it gets valid JSON or two replies agree, as `verify` does. An absent or valid file costs no further request.
`TestCorruptReplyForTheFormatFileDoesNotHideARemote` fails without that. Counting every file named `format` as a remote was rejected, because a wrong URL must stay an invalid argument.

## 40000569: a conflict between the two servers' heads

A sync offered its commit before its pull, and saved it. Two other clones then each pushed a descendant to one server. One had edited a row, and the other had overwritten
that row in a resolution. The first sync's pull had to merge the two heads, and found that conflict.

The conflict is real, and the seed fails identically with 6d768f13 reverted. The error dates from the offer before the pull (41d15bf3). It is deliberately no `ErrConflict`,
which promises that the sync has published nothing. The simulator does not expect that error, so such a seed still fails.

## 6000040001047: two collections and a power loss

One `remote gc` read the unsynced entry of a killed push. A power loss removed the entry, and a second `remote gc` rightly deleted the upload. The first then missed a slice that the
entry had reached, and stopped before any delete. A fix would read the records again, and restart if an entry has vanished.
`TestKnownIssueCollectionFailsAfterAnotherDeletesAProvisionalUpload` reproduces it.

## Later batches

Four more seeds failed other checks at the same commit. All are open [known issues](../docs/known-issues.md), without a directed test. No check or exemption was changed.

**9000040200084, promise 1: a dependent of a discarded upload.** One push sent branches `a` and `b`, and the upload of `b` linked to that of `a`. The only writable server lost a part of `a` before the entries.
The other server's return to service then expired both uploads. The push read them back, discarded that of `a`, and sent it again. But `State.DiscardDependents` skipped an expired upload, so the push repeated the entry of `b`,
which still reached the lost part, and reported a partial success. The server had every object, but only through `a`. Without the condition `!u.IsExpired`, the replay gives `b` a new slice too, and passes.
That is the fix, with `TestDependentOfADiscardedUploadIsDiscardedAfterItsExpiry`. It also applies to every other excluded base after an expiry, where it can only cause a needless upload.

**8000040200058, report: an unsynced entry.** A restore of the only server had removed a saved head. Its author uploaded it again below a new commit, and was killed before the fsync of that entry.
`remote status` read the entry 10 s later, and succeeded. The check requires a durable entry, or one that is older than `replica.WritebackDelay`. The record is present, so the report of lost records (4358185e) does not apply.

**9000040200840, liveness: a saved move to a slice that is listed as broken.** A restore removed an upload from one server, and the push's entry landed afterwards. A healer listed that slice in `absent`, and removed the unsaved branch.
The push was still running. It wrote the same slices as side files, appended a new move to the listed address, and was saved. Every walk skips a listed move, so `verify` reported the commit as missing on that server,
and 255 maintenance steps changed nothing. In a replay with an added `repair`, that gave the head a new slice on both servers, and the schedule passed. A push should treat its own upload as discarded if a server lists it.

**9700040201146, gc: bytes without an entry.** Two commands in turn were killed at the entry of one head on the second server, and a power loss followed each. The slices were durable there, and the first server had the entry.
`gc` read an object back from both servers, as documented, and freed it. The check also requires that an accepted move of each server reaches the object, and `gc` had not established that.

## The run on 6c581cb0

Two of 6,004 schedules failed at commit 6c581cb0. Neither lost a saved commit or value. Both are open [known issues](../docs/known-issues.md#losses-and-wrong-results), without a directed test. No check or exemption was changed.

**8000041000505, promise 1: the parts of an expired upload are not checked after the entry.** A new snapshot expired a running push's upload, which a move already reached. The push read its seven parts back from the first server.
A restore then removed them and the commit's slice, but kept the branch's record. The push copied that slice from the second server, repeated its entry, checked only that slice's trailer, and reported the head as saved.
`completeOwnUploads` does not follow a slice that the record's move names, and `readBackUnsaved` omits an expired upload from `unchecked`, because `remote gc` may delete it. The second server had every part.
A fix must check the parts of an expired upload that the head's move reaches. Without the condition `!u.IsExpired` the seed passes, but its schedule changes before the restore, so that proves nothing. The seed also fails at 7c3075a7.

**9700041000151, unexpected error: a lazy repair discards a needed object.** A fault corrupted a lazy clone's only copy of a value, which no slice ever had. `repair` discarded it as unreferenced, and succeeded.
The next sync downloaded two objects, and then failed on that value in `objectSelector.flushUnloaded`, while it uploaded an unsaved commit. So a ref did need it, and `repair` should have failed.
The cause is inferred from the code: `referenceChecker.checkVersion` walks only the local store, and its walk of a commit ends at the first absent tree node, which is no problem in a lazy clone.
`discardUnreferencedObjects` treats every object that the walk has not reached as unreferenced. A fix must download those nodes for the unsaved commits, or discard nothing after an incomplete walk of one.
The seed passes at 7c3075a7, which changes neither function.

# RP4: the read-back of an upload walks commits that `gc` has freed

**Found by** a review of the fixes after 9dcd9345. Release 0.5 has it too.

**How it showed.** A push with a delta was refused, `branch -D` deleted its branch, and `gc` ran. Every push of an earlier commit of that upload then exited 8 with "missing object".

**Cause.** `checkDependents` walks the changed values of all commits of an upload. [RP1](RP1-upload-with-a-freed-head.md) covers a freed head, but a lazy clone keeps that commit without its tree.

**Fix.** An upload that cannot be walked is discarded, so the pushed commits are sent again. If one of those lacks an object, that upload reports it.

**Test.** `TestPushSavesACommitOfAnUploadWithADeltaWhoseBranchIsFreed`.

# UG21: the keys of a lost tree node cannot be written again

**Found by** the author of the fix of KB12.

**How it showed.** After the loss of a leaf that the head still uses was accepted, a write of a key in its range exited 8.

**Cause.** A write replaces the leaf, and needs its other entries for that.

**Open.** `TestKnownIssueKeyInALostTreeNodeCannotBeWritten`. Nothing says which other keys the leaf had. A write that took it for empty would
turn their exit 8 into exit 7, and a merge in a clone that has the leaf would delete them.

**Proposed as a limit.** The parent node has only the first key, the last key and the hash of the lost leaf. In history 1 the leaf had the keys `a` and `z`, and in history 2 also `m`. Both leave
equal bytes, except for hashes that cannot be inverted. After a write of `a` and `z`, a read of `m` must exit 7 in the first, and must not in the second. The hash of a tree is a function of its entries, and
no object hash may change, so no tree can say that a range is unknown in part. Writing every key does not help, since bkv cannot know that those are all.

**Considered.** `--accept-loss` could commit a child of each head without the lost range. That deletes keys which a lab may still restore, and the next merge in that lab's clone would apply the deletion.
Each merge with an earlier base would also still need the lost leaf. `verify` now names the range, so a user knows which keys are affected.

**Check (model-labelled): not a limit.** The argument holds for the write of one key. But an explicit deletion of a prefix that covers the whole range has one result in both histories, and needs no entry of
the leaf. The keys could be written after that. It is not built, as the diff, the push and each merge with an earlier base read the leaf, so the row stays a refusal.

**One such file stopped a whole lab.** A test with a watcher showed that one file in the lost range failed every scan, so 201 other files stayed unsaved, and `status` of a full clone could not list them.
A scan now repeats with the check of each file's nodes that an offline scan uses, and skips only the files that need the lost one. `TestFilesInALostTreeNodeStopNoOtherFile` shows that.

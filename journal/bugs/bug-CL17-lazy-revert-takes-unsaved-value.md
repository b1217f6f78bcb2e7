# CL17: a lazy `revert` leaves commits that cannot be pushed after one server's loss

**Found** by the tester of clients.

**Showed as** exit 8 from `push`, for a missing object. The clone had reverted a commit that only one server had, with the resolution `base`.

**Cause.** `commitChange` downloaded the copied values only if the target was unsaved. For a revert, the target is the saved parent, and
the unsaved commit is the base.

**Fix.** It does so if either commit is unsaved. `restore`, the only other caller of `DownloadCopied`, has one source.

**Tests.** `TestRevertThatTakesAnUnsavedValueCanBePushedAfterItsServerIsLost` failed before. `repro_lazy_revert_take_base.py` passes.

**Cost.** Reverting an unsaved commit in a lazy clone downloads the values that the revert adds.

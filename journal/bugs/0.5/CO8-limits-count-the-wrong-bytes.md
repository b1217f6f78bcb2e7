# CO8 and CO11: `min-free-space` and `max-push-size` count the wrong bytes

**Found by** the independent check of 9dcd9345.

**How it showed.** An interrupted push could not continue, since its own parts counted twice. A revert that sends 6 KB was refused at a limit of 5 MiB. A lazy clone pushed 6 MiB at a limit of 1 MiB.

**Cause.** `Plan.CountBytes` added up the local records of all objects that the commits add. That includes resumed parts and reused values, and omits what a lazy clone lacks.

**Fix.** That sum is now only an upper bound, which a missing record makes infinite. If it exceeds the limit, `Uploader.MeasureBytes` runs the selection of the upload itself into a counter. Commits that are sent again do not count against `max-push-size`, or a new epoch would block the backlog of a long repair.

**Cost.** None below the limit. Above it, one more selection, which reads the tables of the resumed parts, and in a lazy clone downloads the missing objects up to the limit. A lazy clone always walks a push above 1 MiB twice.

**Tests.** `TestResumedPushNeedsSpaceOnlyForItsRemainder`, `TestSizeLimitDoesNotCountAValueThatTheRemoteHas`, `TestSizeLimitCountsTheValuesThatALazyCloneLacks`, `TestSizeLimitDoesNotCountWhatIsSentAgain`.

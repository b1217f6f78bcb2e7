# N32: a full repair exits 0 only if one process lasts a whole pass

**Found by** the independent check of 9dcd9345.

**How it showed.** At 1.5 TB and 100 Mbit/s a pass takes 33 hours, and each new `repair` finished the interrupted pass and then began its own.

**Cause.** Bit rot can hit what the earlier process has hashed, and the operator may run the command because of that.

**Fix.** `repair --resume` states that the earlier part counts. It is not the default, since `repair` would then exit 0 without healing what `verify` has just reported.

**Tests.** `TestResumedRepairHashesOnlyWhatTheInterruptedOneHasLeft`.

# OP10, OP11, N55: a repeated or mistaken admission could not be undone

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A repeated `--admit` recorded a permanent loss. The only intact server could not be admitted again after its replacement. One URL without a snapshot made a pair a remote of one server.
- **Cause.** The admission inferred a restore in place from finding nothing new, and the number of servers from its arguments. It refused a retired directory without a member in service, even if the replacement had never had a push.
- **Fix.** The operator states both facts, with `--rolled-back` and `--single-server`. A retired directory is admitted if the member that it replaces is stale since its own admission, and the refusal otherwise names the remedy.
- **Test.** `TestRepeatedAdmissionRecordsNoLoss`, `TestReplacementOfTheOnlyIntactServerCanBeUndone`, `TestAdmissionOfOneURLWithoutASnapshotCanBeUndone`.

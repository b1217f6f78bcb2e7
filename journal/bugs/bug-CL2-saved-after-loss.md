# CL2: `status` says saved after the clone has seen the loss

**Found by** the tester of clients, and that of histories (H4).

**How it showed.** `remote status`, `verify` or `reflog` reported a loss, or the URL held another repository, and `status` still said
`saved: true`.

**Cause.** Only some commands stored the loss flag, and known refs of a superseded epoch still counted.

**Fix.** Every session stores a loss when it sees one, marks the refs of earlier epochs as unconfirmed, and stores corruption as findings. A
later transfer checks the findings again, so a command that reads no pack no longer clears a short one. An unreadable file of evidence
counts as set.

**Test.** `TestEveryCommandStoresALoss`, `TestCorruptionThatVerifyHasFoundIsALoss` and
`TestIdleSyncRewritesTheObjectThatVerifyHasFoundCorrupt` fail on 0.3. `TestHealthyLabIsSaved` is the control. `TestReportSchedules` reports
three mutations of this. Both scripts pass.

**Cost.** Once a command has seen a new epoch, the monitoring check fails until the next sync. A corrupt header that healing replaces
without an epoch stays a finding until `verify` passes or a `repair` has run.

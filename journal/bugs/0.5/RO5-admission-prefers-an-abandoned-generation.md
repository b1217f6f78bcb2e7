# RO5: an admission prefers a generation that a restore has abandoned

- **Found by** an independent tester of the fix of OP1. Release 0.5 has it too.
- **How it showed.** A clone had seen two replacements. Both servers were restored from older backups, and admitted elsewhere. After a second restore, an admission in the first clone reset `max-push-size`.
- **Cause.** The first restore forks the history of the snapshots, and `selectAdmissionBase` compares the two branches by their generations.
- **Fix.** Open, and not attempted. Always preferring the backups would drop the settings and losses that only the clone has seen, so a fix must merge the two.
- **Test.** `TestKnownIssueAdmissionPrefersAnAbandonedGeneration`.

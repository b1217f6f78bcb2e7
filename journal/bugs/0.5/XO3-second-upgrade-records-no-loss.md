# XO3: the upgrade of a restored backup recorded no loss

- **Found by** an independent tester of the manual's procedures, on 8ab3b144.
- **How it showed.** Both servers were restored from the backup that precedes an upgrade, and upgraded again as the manual said. `BRANCH@{DATE}` then gave the backup's head, with exit 0, for a date at which a later push was saved.
- **Cause.** An old format has no identity that a restore changes, so the files equal those before the first upgrade. The procedure had no step that states the restore.
- **Fix.** `remote upgrade --rolled-back` puts a loss into the first snapshot. The manual, and the message of each clone that has seen format 3, name that flag.
- **Not built.** `repair --rolled-back` as a second step: dates are wrong between the two, and a repeat of it changes the epochs. A loss in every upgrade would refuse each date since a branch's last push.
- **Test.** `TestManualUpgradesARestoredBackupAndRefusesTheLostDates`.
- **Regression.** On a remote of release 0.5 the flag exited 2 only after it had fenced out that release. The check now precedes every write (`TestRolledBackFlagChangesNoRemoteOfRelease05`).

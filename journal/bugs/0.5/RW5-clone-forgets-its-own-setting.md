# RW5: an admission forgets a setting that its own clone has just changed (open)

**Found by** an independent tester. It also shows at 5d267e08.

**How it showed.** After `remote config max-push-size 50G`, both servers were restored from earlier backups, and that clone admitted them. The setting had its earlier value again. With a fetch after the change, it stayed.

**Cause.** `remote config` does not store its new snapshot in the clone, and an admission takes the settings from the snapshots of the servers and the clone.

**Fix.** None was tried. No saved data is affected.

**Test.** `TestKnownIssueAdmissionForgetsASettingThatItsCloneHasJustChanged`.

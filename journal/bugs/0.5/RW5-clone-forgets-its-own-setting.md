# RW5: an admission forgets a setting that its own clone has just changed

**Found by** an independent tester. It also shows at 5d267e08.

**How it showed.** After `remote config max-push-size 50G`, both servers were restored from earlier backups, and that clone admitted them. The setting had its earlier value again. With a fetch after the change, it stayed.

**Cause.** `remote config` does not store its new snapshot in the clone, and an admission takes the settings from the snapshots of the servers and the clone.

**Fix.** `remote config` stores its snapshot in a file of its own in the clone. So does `remote upgrade`, whose required feature was forgotten in the same way. An admission takes the settings and features from there if that snapshot supersedes its base, and never the members.

**Rejected.** Running `remote config` as a transfer, which stores the whole state. It would wait for a watcher's push of many hours, and fail beside a paused one.

**Cost.** One durable local write in those two commands.

**Test.** `TestAdmissionKeepsTheNewestSettingThatItsCloneHasChanged`.

# TL6: the monitoring check never fails for an unsaved merge

**Found by** the tester of lazy clones.

**How it showed.** The age stayed `null` while the only unsaved commit was a merge.

**Cause.** A merge has no time.

**Fix.** It counts as made at the time of its newest dated parent.

**Test.** `TestMonitoringCheckSeesEveryUnsavedCommit` fails on 0.3. The tester's script passes.

**Cost.** A merge of old commits fails the check until it is pushed.

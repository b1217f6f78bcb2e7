# ZO9: labs refused a backup of an old format that was restored after a move

**Found by** an independent tester of the operator's procedures.

**How it showed.** A remote of release 0.4 was upgraded and moved. Both servers were then restored from the backup before the upgrade, and `remote upgrade --rolled-back` exited 0. Each lab exited 8, and the advised admission changed nothing.

**Cause.** A clone accepts a predecessor that has recorded a restore. It required a generation above 1, to exclude a copy that has only inherited that loss. An upgrade records the restore in generation 1.

**Fix.** In generation 1, the restore counts unless the remote is a copy.

**Test.** `TestCloneAcceptsAnOldBackupThatIsUpgradedAfterAMove`.

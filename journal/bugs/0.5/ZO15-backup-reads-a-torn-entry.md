# ZO15: the backup read a torn entry of `state`

- **Found by** an independent tester of the operator's tools.
- **How it showed.** While several clients changed a setting and some appends were cut, the backup said that the server had left service. A torn entry could also hide a stale reason, so that the backup succeeded.
- **Cause.** The match of an accepted entry included the window before it, and so a torn entry there.
- **Fix.** `\K` begins the match at the accepted frame.
- **Cost.** None.
- **Test.** `TestManualBackupIgnoresATornEntryInTheWindow`.

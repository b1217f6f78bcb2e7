# XO1: a restore of backups from before a move stopped every lab for good

- **Found by** an independent tester of the manual's procedures, on 8ab3b144.
- **How it showed.** After a move or a rebuild, both servers were restored from backups that preceded it. The admission and `verify` exited 0. Each lab then exited 8 with "another remote", and pushed nothing back.
- **Cause.** Such a backup has the predecessor's repository ID, which the admission continues. A clone accepted only its own ID and a successor's, since a predecessor that still runs must stay refused.
- **Fix.** A clone also accepts a predecessor whose members have all been restored since its replacement: each is stale for an admission, or a loss without an intact peer follows the time in `replaces-ID`.
  `set-url` keeps those settings. Any other predecessor stays refused, with a message that names the steps. A wrong server clock can at worst keep that refusal, or admit a predecessor that was restored shortly before the move.
- **Not built.** An admission that gives the restored directories the successor's ID. A kill between its two entries would leave two repositories at the URLs of one pair, which every command refuses.
  For the same reason a clone ignores a restored predecessor until its admission, so that the labs keep using the other server if only one was restored.
- **Test.** `TestLabsContinueAfterARestoreOfBackupsFromBeforeAMove`, `TestLabSavesPartiallyWhileOneServerHasABackupFromBeforeAMove`.

A second tester found a regression and a rest, both in `TestCloneAcceptsOnlyTheRemotesThatContinueItsOwn`.

| case | cause | fix |
|---|---|---|
| After a return from the offsite copy, each clone accepted that copy as its remote | the pair replaces it, and it inherits the pair's losses | only a remote that has had an admission counts as restored. Refusing every copy was a second regression, found by a third tester: a return marks the live pair as one while it runs. |
| An offsite copy that had had an admission of its own was still accepted after a return and a `set-url`. A sync to it exited 0, and the routine copy then exited 3 | it had the generation and the loss of a restored predecessor | a remote with a complete plain copy run is no restored predecessor. `copy-of-ID` already stores that fact: a return marks the live pair with the time 0, and a complete one removes the mark in the same snapshot. Rejected: a new setting on the pair that says "this predecessor was a copy", which earlier returns lack |
| A lab that was off from before the restore until after another move refused the last pair | that pair replaces only the restored repository | it counts too, if the restore lies between the two replacements |

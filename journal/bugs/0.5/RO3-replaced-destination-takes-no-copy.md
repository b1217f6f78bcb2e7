# RO3: a destination that had had `--replace` took no plain copy

- **Found by** an independent tester of the fix of US14, which had caused it.
- **How it showed.** After `remote copy origin OFFSITE --replace`, or a move that was given up, each plain copy exited 2.
- **Cause.** The snapshots do not say whether a successor is in use, and one that is must not become a copy.
- **Fix.** The records say it. A successor takes the copy if its source is no copy, and contains every head of each of its servers. It becomes a copy only once the source has a new head, which shows that labs still use the source.
  So a late repeat of the first step of a move changes nothing on a successor that labs have only read. The check reads each record of the destination, until it is a copy again.
- **Not built.** A flag by which the operator states that the successor is unused. Nothing would check that statement, and a cron job would keep it.
- **Test.** `TestUnusedSuccessorTakesACopy`, `TestSuccessorWithAPushOfItsOwnTakesNoCopy`.

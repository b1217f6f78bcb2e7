# YL7: with a POSIX rule in `TZ`, a local date is read as UTC

**Found by** the tester of the clients.

**How it showed.** `main@{DATE}` gave the value of one hour later, with exit 0.

**Cause.** Go takes UTC if `TZ` names no zone file.

**Fix.** A date without a zone then exits 2, and the message names `TZ`.

**Test.** `testdata/date_zone.txtar` of `internal/cli` fails without the fix.

**Cost.** On such a machine a date needs its offset. `reflog` prints UTC there.

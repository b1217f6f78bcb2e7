# ZC5: a missing or short pack was read once for each of its objects

**Found by** an independent tester. Release 0.5 has it too.

**How it showed.** With one pack of 2,000 values missing, `verify` sent 6,375 requests, and `repair` 88,367. With 17,000 values the repair looked like a hang.

**Cause.** `task.reassemble` takes the table from the pack's index file, and asks for each record. A failed batch is retried record by record, in each kind of file, on each server, and in each pass.

**Fix.** For a slice of more than 64 records it lists the pack's directory on each server, and asks only for the records that a file overlaps. If a listing fails, it asks for all. The tester's script now counts 124 and 865 requests.

**Cost.** One listing on each server for each such damaged slice. A record whose bytes are present and corrupt is still retried alone.

**Test.** `TestRepairOfAShortPackSendsNoRequestForEachObject`.

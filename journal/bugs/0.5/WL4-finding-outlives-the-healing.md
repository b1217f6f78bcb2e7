# WL4: a push after the recovery is partial

**Found by** seed 9000770400693 of 9dcd9345.

**How it showed.** After all faults had ended, one clone's sync reported a missing slice on the second server, and took that out of service.

**Cause.** The trace shows that the clone had stored that finding 36 minutes earlier, when it could not flag the server. A step then listed a broken move there without a new epoch, and the clone reported its finding without a read.

**Fix.** A stored finding is read again, and ends once its slice is present or listed (`replica/evidence.go`). The seed does not replay on later commits, so this is a diagnosis and no rerun.

**Tests.** Those of that rule.

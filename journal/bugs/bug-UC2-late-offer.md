# UC2: a late copy of an offer undoes its cancellation

**Found by** the third tester of the core. It is a case that the fix of KB34 missed.

**How it showed.** A stalled append of an offer arrived after its sync had exited 4 without a qualification, and another sync merged the commit.

**Cause.** The cancellation counted as confirmed although an append was unacknowledged.

**Fix.** A session counts the appends of its offers and renewals. Unless each is acknowledged or precedes the cancellation in the record, the status is `unknown`,
and the error says that the commit may still be merged. A client cannot recall a request, and a checkpoint would hide a cancellation from the reader of the late copy.

**Test.** `TestConflictedSyncReportsAnOfferThatMayStillArrive` fails without the fix. The script now stops at its precondition, an error without "may".

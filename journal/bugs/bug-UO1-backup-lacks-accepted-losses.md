# UO1: the documented backup omits the accepted losses

**Found by** a tester of the operator's tools.

**How it showed.** After an accepted loss and a restore of both servers, every `repair` exited 8 for the accepted commit.

**Cause.** The list was under `buckets/`, which a backup omits.

**Fix.** The list of KB12 is under `packs/`.

**Test.** `TestBackupHasTheAcceptedLosses` is the tester's expected failure. The script passes.

# CO1: after a rolling reboot, pushes exit 8 and 6

**Found by** the independent check of 9dcd9345.

**How it showed.** A lab made 30 partial pushes to one server, and then reached only the other. Its pushes exited 8, 6, 6 and 5, and stored 51 MB for 3 MB.

**Cause.** Each attempt discarded the first upload that the server lacked, and restarted. The next plan linked to the next older upload. An operation has 8 restarts.

**Fix.** After any `ErrIncomplete`, `attempt.discardIncomplete` tries every unsaved upload of the heads, so one restart serves them all.
Excluding the unacknowledged uploads before planning would not cover a server that has lost many acknowledged ones, and would send again what maintenance has already copied.

**Cost.** None for an ordinary push. The failover looks for each unsaved upload once, in parallel, and sends the last commit twice at most.

**Test.** `TestPushFailsOverAfterManyPartialPushesWithLinearUploads`.

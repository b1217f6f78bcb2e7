# CO6: `maintain` frees nothing on a full disk

**Found by** the independent check of 9dcd9345.

**How it showed.** It always exited 1, although 57 MiB were abandoned.

**Cause.** The catch-up or the index update met the full disk first. That made the member fail, and a collection needs every member.

**Fix.** The step sets such a failure aside (`fullDisks`), rolls back and collects, and starts again once if that has freed anything. Otherwise the failure stands.

**Cost.** None unless a disk is full.

**Tests.** `TestMaintenanceCollectsAfterItsCatchUpHasMetAFullDisk`.

# CO7: a full server that has missed a snapshot serves no read

**Found by** the independent check of 9dcd9345.

**How it showed.** `fetch` exited 5, and with the other server down `fetch --allow-partial` exited 1.

**Cause.** Every operation copies a newer snapshot to a member that lacks it, and tolerated only a rejected write.

**Fix.** It tolerates a full disk too, and leaves the reserve alone.

**Cost.** None.

**Tests.** `TestFullServerThatHasMissedASnapshotServesReads`.

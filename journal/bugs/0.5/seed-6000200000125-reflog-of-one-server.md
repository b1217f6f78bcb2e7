# The check of the reflog required a move of a server that is out of service

**Found by** the simulation, seed 6000200000125 at 0ae622d0.

**How it showed.** `reflog` exited 0, and listed neither a saved push nor a gap.

**Cause.** Only the second server had accepted that push. The first had meanwhile accepted another lab's merge of it, so the push was saved without a move there.
A failed fsync then took the second server out of service, and `reflog` warned that it did not use that server. The move was never lost, and is listed again after `repair`.
The check made that exception only for a server that had lost data.

**Fix.** The check also makes it for a server whose fsync has failed, but only if this command has warned that it did not use it. A move that the other server has too is still required.
The program is unchanged: nothing on the first server shows that a merge's parent was pushed to the same branch.

# Seed 7000102000348: each window walks the whole history behind a lost slice

**Found by** the simulation, with a window of one move.

**How it showed.** A step sent over 150,000 requests while it filled a server whose peer had lost an old slice.

**Cause.** No move proves an incomplete slice, so each window followed the links of all earlier ones again.

**Fix.** A catch-up remembers the incomplete slices for the rest of its call.

**Tests.** `TestWindowsWalkTheHistoryBehindALostSliceOnce`.

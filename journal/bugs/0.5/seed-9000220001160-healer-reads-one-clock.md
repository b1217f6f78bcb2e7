# Healing dated a `recovered/` branch without the other server's clock

**Found by** the simulation, seed 9000220001160.

**How it showed.** `recovered/main-HASH@{DATE}` gave a head for a date 3 s before any server had that branch. The healer's clock was 7 s slow, one server's was 21 s slow, and the other server's was right.

**Cause.** A push appends to both servers before it dates its move, and so reads both clocks. Healing dates a new move on the server that gets it first, and had read only that clock. The move's interval spanned the two slow clocks, and ended before the true time.

**Fix.** Unless a known clock agrees with the healer's, it reads the other server's before it dates the move. The limit for a command that can read no right clock remains.

**Cost.** Two round trips, at most 5 s, for a healer whose clock disagrees. None otherwise.

**Test.** `TestHealerDatesARecoveredBranchByTheClocksOfBothServers`. The seed passes with the fix.

# Seed 8000138100053: a salvage lists a slice as replaced, and restores none of its objects

**Found by** the simulation, with `WalkMoveCount` lowered to 4.

**How it showed.** Both servers had lost a slice, and two clones healed them at once. Afterwards a saved commit had "no intact copy", although both servers had its slice again (I5).

**Cause.** A walk visits a slice for each batch of moves that names it. The salvage found it damaged, the other healer rewrote it, and the second visit counted its objects as intact. So none went into the substitute,
and the slice was still listed as replaced, which makes every walk ignore it. With the default sizes that needs over 16,384 moves. A slice that is lost between the visits has the same effect.

**Fix.** A salvage visits each slice once. It keeps one more address in memory for each.

**Test.** `TestSliceThatIsRestoredDuringASalvageKeepsItsObjects` restores the slice at each read in turn.

# TP3: a push discards the corruption that its own read-back finds

**Found** by the tester of the fix for KB13.

**Showed as** exit 0 without a warning, after which a new full clone exited 8. The pushing clone had the only intact copy of the old version.

**Cause.** An unreadable base only made the push send the new version whole.

**Fix.** The read-back warns of corruption. It adds unreadable bases and members of reuse paths to the clone's findings, which the same push
then rewrites. Whatever else it finds unreadable, it already sends again.

**Tests.** `TestPushRewritesTheCorruptBaseThatItHasRead` failed before, and the script passes.

**Cost.** One more slice, only after corruption.

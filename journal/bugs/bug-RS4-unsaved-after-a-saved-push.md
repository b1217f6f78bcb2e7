# RS4: `status` says `saved: false` right after a sync that has exited 0

**Found by** the fourth tester of the core, as a lead. Most of its recorded loads with outages showed it.

**How it showed.** A push was partial, and healing copied it. The next push or sync exited 0, but the monitoring check failed until the one after that.

**Cause.** That push began an upload to the healed server before it had read that server's head. It committed the needless upload after the final
read-back, which stored its commits as unsaved again.

**Fix.** A push that is saved on every server deletes the unsaved ranges of its history after that step too.

**Test.** `TestCommitIsSavedAfterAPushThatHealingHasMadeUnnecessary` fails without the fix.

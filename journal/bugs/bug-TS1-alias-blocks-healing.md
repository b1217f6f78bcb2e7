# TS1: labs do not heal a server that was admitted under an alias

**Found by** the second tester of repair.

**How it showed.** After a repair from a clone that spelled a URL differently, a later loss on that server left every push at exit 5, until
`repair`. It was a regression of TO4's fix.

**Cause.** The admission recognised the replacement only by the text of its URL.

**Fix.** The admission has [a random ID](bug-TS5-retired-server-still-returns.md). A directory passes if it has that marker, or if the clone has
seen the marker at this URL. The admitting URL also passes, for a clone that has seen neither. An earlier fix compared epoch numbers, and caused TY2.

**Test.** `TestMaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias` was the expected failure. The script passes.

**Limit.** A clone with another spelling that has not seen the replacement heals no backup from before it. That backup and the retired server
give it the same replies.

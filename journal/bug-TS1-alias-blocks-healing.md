# TS1: labs do not heal a server that was admitted under an alias (open)

**Found by** the second tester of repair.

**How it showed.** After a repair from a clone that spelled a URL differently, a later loss on that server left every push at exit 5, until
`repair`. It is a regression of TO4's fix.

**Cause.** The admission recognises the replacement only by the text of its URL.

**Fix.** None. Accepting a URL at which the clone had verified the admitted epoch caused TY2, and was undone. A replacement needs an
identity of its own, which would also end TS5.

**Test.** `TestMaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias` is the expected failure.

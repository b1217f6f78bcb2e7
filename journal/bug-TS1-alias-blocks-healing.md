# TS1: labs do not heal a server that was admitted under an alias

**Found by** the second tester of repair.

**How it showed.** After a repair from a clone that spelled a URL differently, a later loss on that server left every push at exit 5. It was
a regression of TO4's fix.

**Cause.** The admission recognised the replacement only by the text of its URL.

**Fix.** A URL at which the clone itself has verified the admitted epoch also names the replacement. `Witnessed` does not count, because it
can come from the other server.

**Test.** `TestMaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias` fails without the fix. The scripts of TS1 and TO4 pass.

**Cost.** A clone with an alias that has not used the server since its admission still leaves the healing to the others.

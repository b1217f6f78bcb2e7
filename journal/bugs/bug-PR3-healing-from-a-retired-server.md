# PR3: maintenance heals the other server from a retired one

**Found** by reading the admission check, for [WR3](bug-WR3-late-admission-returns-the-replaced-server.md).

**How it showed.** After a replacement, the other server lost its `lengths`, and kept its markers. A lab that had missed `set-url` healed it from the retired
server, and returned it to service without the pushes that were saved since the replacement.

**Cause.** Maintenance checked the retirement only of a server that had lost data. Without the other's record, the retired one looked intact.

**Fix.** It also checks a server whose peer is out of service.

**Test.** `TestMaintenanceDoesNotHealTheOtherServerFromARetiredOne` fails without the fix.

**Cost.** While a server is healed, each step lists its markers once more.

# UC5: the first server loses a push that it got last, and nobody notices

**Found by** the third tester of the core. It is a case that the fix of KB37 missed.

**How it showed.** A push exited 5 during an outage of the first server, and 0 when repeated. After a restore of that server, other clones called it `behind`.

**Cause.** A saved push recorded only the second server's position on the first. It relied on its entry on the second for the reverse, and that entry was older.

**Fix.** The same rule now runs for both servers.

**Test.** `TestLossOfAPushThatReachedTheFirstServerLastIsNoticed` fails without the fix. The script passes.

**The same mistake** was on a single server: a push that found its interrupted predecessor's entry wrote no witness. It now does, unless the witness is current.
`TestLossOfAPushThatWasSavedByItsRepetitionIsNoticedOnASingleServer` fails without that.

**Cost.** One more entry on the second server after such a push.

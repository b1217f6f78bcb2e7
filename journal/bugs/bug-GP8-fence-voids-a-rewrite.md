# GP8: a scrub makes a push partial while that rewrites a corrupt object

**Found by** the simulation, in seed 900301946 at ff6d2b0.

**How it showed.** A sync was partial, with "a seal or a change of epoch has voided an entry", although both servers were in service.

**Cause.** A push writes the objects again that its clone has found corrupt. Another client's fence voided that entry, and nothing repeated it.

**Fix.** That write has three attempts. It is not repeated on a server that is stale or has accepted a loss, where a repair may have moved the pushed refs back.

**Test.** `TestWriteBackIsRepeatedAfterAFence` fails without the fix.

**Cost.** None without a fence.

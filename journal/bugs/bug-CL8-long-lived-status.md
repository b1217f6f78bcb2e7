# CL8: a long-lived `GetStatus` counts all history as unsaved

**Found by** the tester of clients.

**How it showed.** It reported 501 unsaved commits instead of 1.

**Cause.** `ListNew` ignored the ancestors of a head that only another process had indexed.

**Fix.** `ListNew` refreshes the graph if it lacks a known head.

**Test.** `TestListNewExcludesAncestorsThatAnotherProcessHasIndexed` fails on 0.3. The script passes.

**Cost.** One read of the graph's log in that case.

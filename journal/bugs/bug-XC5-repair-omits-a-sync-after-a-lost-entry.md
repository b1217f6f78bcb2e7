# XC5: `repair` omits a saved sync that follows a lost entry

**Found by** the tester of the core.

**How it showed.** On a single server, the second of three syncs was zeroed in `lengths`. `repair` exited 0, and `main` lacked two saved commits.

**Cause.** A mergeable entry that expects an unknown token was taken for a refused offer. An accepted sync looks the same if the entry with that token is missing.

**Fix.** After a gap, its receipt accepts such an entry. Without one, its head is salvaged after the accepted ones, unless it was cancelled: its author permits a merge anyway.
The same replay let a refused push that expected a token from before the gap replace a salvaged head. See [XR1](bug-XR1-refused-push-displaces-salvaged-ones.md).

**Test.** `TestSyncAfterALostEntryIsSalvaged` and `TestRefusedPushDoesNotReplaceASalvagedHead` fail without the fix, and the script passes with it.

**Cost.** Such a repair can also publish a pending offer, on its branch or under `recovered/`.

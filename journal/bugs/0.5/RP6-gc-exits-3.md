# RP6: `gc --max-size` exits 3

**Found by** a history check under a quota, after the fix of [N8](N8-gc-frees-values-of-a-provisional-entry.md). Release 0.5 does not have it.

**How it shows.** `gc` cannot sync the entry of a killed push, and rightly frees no value. It exits 3, which means a refused push, instead of 6.

**Cause.** `replica.ErrProvisional` had the class `failure.ErrRefused`.

**Fix.** It has the class `failure.ErrUnreachable`, which means that running the command again is safe.

**Test.** `TestGCFreesNoValueOfAProvisionalEntryThatItCannotSync`, which expected the wrong class.

# N8: `gc` frees the values of a killed push

**Found by** seed 9700040201146, and on the real programs by the independent check of 9dcd9345.

**How it showed.** A power loss removed the entry from one server. `gc --max-size` freed the values, since both servers had their bytes.

**Cause.** A readable entry was taken for a durable one. [provisional-entries.md](../../provisional-entries.md) has the options and the cost.

**Fix.** `gc` syncs the entries, refuses if it cannot, and then requires each unconfirmed head on both servers.

**Tests.** `TestGCFreesNoValueOfAHeadThatOneServerHasOnlyProvisionally`, `TestGCFreesNoValueOfAProvisionalEntryThatItCannotSync`.

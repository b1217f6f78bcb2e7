# LG10: a nightly `remote gc` never frees an upload that the scrub copies

**Found by** the independent check of 9dcd9345.

**How it showed.** Each night freed the older copy, and the scrub wrote it back from the newer one.

**Cause.** The age applied to each server separately.

**Fix.** A pack has the age of its oldest copy.

**Cost.** None.

**Tests.** `TestCollectionFreesEveryCopyOfAPackWhoseOldestCopyIsOldEnough`.

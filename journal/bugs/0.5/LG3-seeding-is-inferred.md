# LG2, LG3: whether a directory was seeded is inferred from its entries

**Found by** the independent check of 9dcd9345.

**How it showed.** A server that was once seeded hashed the whole store at every later return. A seeded directory whose source had a new epoch was not hashed, and entered service with a corrupt pack.

**Cause.** Any last entry with the other member's current epoch counted as seeding. Quiet refs keep such entries, and a new epoch hides them.

**Fix.** Only an admission asks, and it compares the two `state` records. The reason for a whole hash is stored in `return`, outside `buckets/`, for the member's epoch. See [fenced-return.md](../../fenced-return.md).

**Tests.** `TestOnlyTheAdmissionOfASeededDirectoryHashesTheWholeStore`, `TestSeededDirectoryIsHashedWhateverHappensToItsSource`.

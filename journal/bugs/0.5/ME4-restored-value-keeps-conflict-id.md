# ME4: an outdated resolve file overwrote a restored value

- **Found by** the independent check of 9dcd9345.
- **How it showed.** After `--write-resolve`, a lab restored an older value, at which another lab had forked. In about half of the hash orders the file still applied.
- **Cause.** The conflict ID omits a value that a later step has as its base, so that it does not depend on the order of the steps. That compared values, not writes.
  In some orders the fold does not see the write at all.
- **Fix.** `findRestoredValues` asks the commit graph: a value that none of the merge bases of its head with the heads of other values has is a write. It is part
  of the ID, and its head is a listed side. Other IDs are unchanged.
- **Cost.** A merge of three or more heads with a resolve file compares each head with its base once more, as the report did.
- **Test.** `TestRestoredValueOutdatesResolution`.

# KB20: an unreadable sector in the commit graph gives SIGBUS

**Found by** the developers of release 0.3, as a known fault.

**How it showed.** `commit`, `push` and `fetch` crashed.

**Cause.** Mapped segments were read without a fault handler.

**Fix.** A fault marks the segments as damaged, so the query reads commit objects and the index is rebuilt. Replaced segments, which
stayed mapped until `Close`, are now unmapped once no query can reach them.

**Test.** `TestUnreadablePageOfASegmentChangesNoAnswer` ends with SIGBUS on 0.3. The script passes. `TestReplacedSegmentsAreUnmapped`
covers the mappings. A replacement by another NFS host was not run.

**Cost.** One bad page rebuilds the whole index.

# ZC3: the search for a merged split dropped a link, and a date gave an unsaved head

**Found by** an independent tester. It is a regression of the concurrent reads for YS2. Release 0.5 has no such search, and gives the wrong head in every such case.

**How it showed.** One push merged 211 branches, one of which had merged both sides of a split. After a server was replaced, `main@{DATE}` gave one side's head instead of exit 2.

**Cause.** The refs share the limit of 1,024 moves, so a round may read only some moves of a ref, and the next continues from their links. That round kept only the highest linked sequence of each ref, and stopped at the first move that it had already read. The link that continued the earlier read was lost.

**Fix.** After the read of a ref stops, its links to earlier moves are followed too, unless that read has reached the fork.

**Cost.** One more read of a record for each such interruption.

**Test.** `TestDateInASplitThatOneOfManyBranchesHasMergedIsRefusedAfterAServerIsReplaced`.

# Equal bytes conflicted if one head stored them as segments

- **Found by** an independent test of 8ab3b144.
- **How it showed.** One lab imported a file with `--append-only`, and another the same bytes without it. Their `diff` was empty, and their merge exited 4.
- **Cause.** The merge compared a manifest with the ordinary value by their hashes.
- **Fix.** A conflict of the heads is merged again with `segment.AreEquivalent`. No base and no clean merge changes. Among three or more heads, or with several bases, that applies only if all heads have the same content, since the checks of equal changes and of provenance compare hashes.
- **Test.** `TestMergeTreatsSegmentsAsTheirContent`.

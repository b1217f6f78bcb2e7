# TO6: no server can be replaced after the accepted loss of a commit

**Found by** the tester of the operator's tools.

**How it showed.** The refill exited 8, and further runs of `--accept-loss` emptied `main`.

**Cause.** A copy omitted each slice that depends on the lost commit, and then came O2.

**Fix.** As for KB12 and O2. The length records also order two heads if the commits between them cannot.

**Test.** `TestAcceptedLossOfAnAncestorsCommitObjectPermitsNewClones` replaces a disk, and fails on 0.3. The script passes.

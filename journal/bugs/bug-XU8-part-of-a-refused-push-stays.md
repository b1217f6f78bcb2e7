# XU8: `repair` keeps a part of a refused push

**Found by** the tester of the last fixes.

**How it showed.** In the case of XS5, only the branch with a later accepted entry was corrected.

**Cause.** That fix treated each ref alone.

**Fix.** The fix of [XS5](bug-XS5-refused-rival-gets-the-branch.md) is undone. There is no further test. The whole refused push now stays, which is XS5.

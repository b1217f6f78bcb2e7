# PR6: after a power loss, a clone does not push its saved tag back (open)

**Found by** the simulation, with seed 1938 at 86d6ed6, in the review of its [allowances](allowances.md).

**How it showed.** A clone saved a tag and lost power. The only server was then restored to before the tag. `sync` and `repair` exited 0 without it. `push --tags` restores it.

**Cause.** Only the stored state of each server says that a tag was saved, and that file is written without an fsync.

**Fix.** None was built, for lack of time. One fsync after the push of a tag would not suffice, since every later transfer replaces the file without one. The evidence
belongs in the local store, with the tag, and has to follow the changes of URLs.

**Test.** `TestKnownIssuePowerLossOfACloneForgetsThatATagWasSaved` is the expected failure.

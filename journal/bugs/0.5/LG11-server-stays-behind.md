# LG11: a server stays `behind` if it lacks a pack directory

**Found by** the independent check of 9dcd9345.

**How it showed.** Maintenance never copied an abandoned upload that `remote status` reported.

**Cause.** The pass of the listings visited only the directories of its target.

**Fix.** It visits those of the source too, for one more listing in each step of that pass.

**Test.** `TestScrubCopiesAnUnsavedUploadIntoADirectoryThatTheServerLacks`.

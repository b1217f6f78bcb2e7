# SM7: an uncertain push exits 2 beside an empty server

**Found by** the simulation, with seeds 900067738, 900069230 and 900157048 at 2b23c67.

**How it showed.** One server refused a push after an unacknowledged append. The clone had never seen the other, whose disk was empty. The push exited 2, and blamed that URL.

**Cause.** The error of [D5](bug-D5-refused-push-published.md) was used only while both servers were usable.

**Fix.** It is used unless the failed server may itself have the push.

**Test.** `TestUncertainRefusalBesideAnEmptyServerIsUnreachable` fails without the fix. The seeds pass.

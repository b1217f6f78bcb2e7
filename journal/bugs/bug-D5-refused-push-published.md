# D5: the commit of a push that exited 3 is published

**Found by** the tester of power losses.

**How it showed.** A reader pulled an unsynced entry, a power loss removed it, and a rival pushed. The writer exited 3, and the reader's
sync published its commit.

**Cause.** Only the attempts in the read-back counted.

**Fix.** A refusal is unknown, with exit 6, if an unacknowledged attempt is absent from the read-back, or an earlier entry has vanished. It
stays exit 3 if every attempt is found or acknowledged, or if the checkpoint from before the append refuses it. Hedged attempts are no
longer cancelled, and a refused push waits up to 2 s for their replies. `sync --ff-only` follows the same rule.

**Test.** `TestPushWhoseLostEntryWasVisibleIsNotRefused` fails on 0.3, and `TestPushWhoseAttemptsWereNeverAcceptedIsRefused` is the control.
The script passes.

**Cost.** A refused push whose request was dropped exits 6, and its repetition 3: it cannot tell that from a power loss.

**Changed fault test.** `TestSyncUploadsAgainARefusedPushWhoseEntryIsLost` zeroes an entry except for its anchor. Its pause causes hedges,
which now land, so the one zeroed range also covered an anchor. It now zeroes each attempt except for its anchor.

**Rejected.** Exit 6 after any unacknowledged append made three tests of plain races fail.

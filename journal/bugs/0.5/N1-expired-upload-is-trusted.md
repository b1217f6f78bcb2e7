# N1: a push exits 0 on an expired upload that one server lacks

**Found by** seed 8000041000505, and on the real programs by the independent check of 9dcd9345.

**How it showed.** `remote gc` changed the snapshot during a push. The push read its parts back, one server then lost them, and the push exited 0.

**Cause.** An upload had a third state beside complete and discarded. An expired one was read back before the entry, but was omitted from the presence check after it, since a collection may delete it.

**Fix.** `State.Expire` discards, so the commits are sent again under new addresses, in a new move. `State.ConvertExpired` does the same for a state that 0.5 has stored.
No new move can name a head that its branch has moved past. The first prototype refused such a push with exit 3.
`attempt.checkResent` instead reads the commits and their changed values through the branch's last move, after the entries, and refuses only if a server cannot return one.
That also replaces the unconditional refusal of such a head after an upload has lost bytes.

**Cost.** None for an ordinary push. After a new epoch or a collection, a clone uploads its unsaved commits to both servers instead of downloading them from both, and the servers store them twice.
Such a push reports `saved` where it reported `up-to-date`.

**Tests.** `TestPushIsNotSavedIfAPartOfItsExpiredUploadIsLostBeforeItsEntry`, `TestExpiryDiscardsAndExcludesEveryCompleteUpload`, `TestExpiredHeadThatItsBranchContainsIsSavedOnlyIfItIsReadable`.

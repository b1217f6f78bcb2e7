# TC9: a clone forgets all but 4,096 unsaved uploads

**Found by** the design review, and an independent tester at 9dcd9345.

**How it showed.** After 4,110 partial pushes, a push exited 0 without reading back the first ones. A killed push was forgotten after 30 days.

**Cause.** `deleteOldUploads` bounded the state without asking whether an entry reaches an upload.

**Fix.** It keeps each upload that an entry or offer may reach, while the clone has its commit.

**Cost.** The state grows with each partial push until one is saved.

**Tests.** `TestOldUploadIsKeptWhileAnEntryOrOfferMayReachIt`.

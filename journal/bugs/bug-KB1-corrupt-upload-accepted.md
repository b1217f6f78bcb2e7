# KB1, KB21: a repeated push exits 0 on a corrupt upload

**Found** by reading the code of 0.3; three simulation seeds (230074494, 230171236, 230189859) failed in the same function.

**Showed as** exit 0 for an interrupted upload that the push had seen to be corrupt, if another clone had pushed the same commits in two
steps. In the seeds, a healed server was taken out of service again.

**Cause.** `hasCopy` judged an upload by how slices link to each other. That is a second definition of intact: it followed only direct
links, and rejected valid copies.

**Fix.** `hasCopy` is deleted. If a sample of an unsaved upload differs, `ReadBack.requireReadable` downloads by hash, from committed bytes,
every object of its commits and of the values that they change, and decodes the deltas. Only an unreadable object is a loss. An upload
stored by 0.3 does not name its commits, so there a wrong sample is a loss until a repair. `LossEpoch` stays: without it, a clone would flag
a server for ever whose loss an administrator has accepted.

**Tests.** `TestUploadThatLinksToACorruptOneIndirectlyIsNoCopy` failed before. `TestRepairOverrulesTheSamplesOfAnInterruptedPush` expected a
loss although every object is intact. Its replacement, `TestReadableObjectsOrARepairOverrule...`, keeps that case for a state of 0.3, and
requires success for the current one. The script `a_push_accepts_indirect_link.py` passes. So do the three seeds, but their schedules have
changed with the requests, so that proves little.

**Cost.** One download of the upload, only after a mismatch.

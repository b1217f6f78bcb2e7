# LG8, LG9, N49: on a large remote, a report of corruption outlives its cause

**Found by** the independent check of 9dcd9345.

**How it showed.** A clone said "Not saved" for good after `remote gc` had deleted a corrupt upload. `verify` kept exiting 8 for a healed earlier entry, and for bit rot in an unsaved upload.

**Cause.** Above 1 MiB of records, nothing decided whether a move reaches a slice. A step checked only the last 1,024 witnesses.

**Fix.** No move reaches a slice behind the one that the inventory has for its pack, and a repair or `maintain` walks all moves for the others. A hash pass checks every witness in resumable batches, at about 600 bytes for each push. Starting epochs after each gap file was rejected: a skipped sequence needs no lost entry. Bit rot in an unsaved upload that a saved one follows in its pack needed [another fix](N49-bit-rot-before-a-saved-upload.md).

**Test.** `TestCloneForgetsTheCorruptionOfACollectedUpload`, `TestStepsEndTheReportOfALostEntryThatManyPushesFollow`, `TestStepsSettleBitRotInAnUnsavedUpload`.

# N49, second part: steps leave bit rot in an unsaved upload before a saved one

**Found by** the independent check of 9dcd9345, and left open by [the first fix](LG8-findings-outlive-their-cause.md).

**How it showed.** On a remote with over 1 MiB of records, `verify` exited 8 until `repair` had run, whatever maintenance did.

**Cause.** A bounded step finds the uploads without a move by the inventory, which had only the last reached slice of each pack.

**Fix.** The inventory also has the gaps before that slice, and a hash pass ends by hashing them. They are a hint, so a wrong one only hashes a slice twice.
An inventory that release 0.5 has written has no gaps for its older moves, until `remote upgrade`, a new epoch, a collection or a repair rebuilds it.

**Cost.** About 20 bytes in the inventory for each gap, and the hashing of those uploads.

**Test.** `TestStepsSettleBitRotInAnUnsavedUploadBeforeASavedOne`.

# OP12: `--delete-old-files` deletes the last copy of converted pushes

**Found by** the independent check of 9dcd9345.

**How it showed.** A converted record lost its end. `verify` exited 0, and the old packs were deleted.

**Cause.** The upgrade wrote no witness, and `checkConverted` accepted any move.

**Fix.** The upgrade marks the converted heads. Since release 0.5 has not, `checkConverted` also requires each old head on its server.

**Test.** `TestOldFilesAreDeletedOnlyWhileFormat3IsIntact`.

# TG7: overlapping exports

**Found by** the second tester of the file fixes.

**How it showed.** Neither of two overlapping exports recorded a written file, and an import undid a revert.

**Cause.** Both had one entry in `Exporting`, and the first that ended removed it. An import, or an export that found the file equal,
also removed the entries of running exports.

**Fix.** An entry is now a counted claim, and an export releases only its own. Different versions make it unknown. The claims of a killed
export are dropped only while no export to that directory runs, which a lock shows, and only by a command that knows the file's version.
The first fix, which made a contested file unknown, failed if the writing export was killed.

**Test.** `TestKilledOverlappingExportUndoesNoRevert` was the expected failure. The model `TestOverlappingExportsNeverLookLikeAnEdit` fails if
either rule is removed, and passes 2,500 seeds. Its seed 238 found a late rename of a version that was already recorded, which is fixed too.
`TestFileEditedBetweenOverlappingExportsUndoesNoRevert` expected a conflict, and now expects the exact merge. The script passes.

**Cost.** One empty lock file for each exported directory. After a kill, the next export hashes the claimed files once more.

# TG2: sibling directories

**Found by** the second tester of the file fixes.

**How it showed.** Two sibling directories erased each other's versions.

**Cause.** Aliases were found by the ID of the mapping's root, which can be a common parent.

**Fix.** Any shared directory counts, but only if it maps the key to the same file. Using only the file's own directory failed
seed 741 of the model.

**Test.** `TestSiblingDirectoriesKeepTheirVersions` fails without the fix. The script passes.

**Cost.** An import or export that changes versions scans the directory IDs of the other records.

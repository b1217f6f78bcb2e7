# TF6: a refused export changes the record

**Found by** the tester of the file fixes.

**How it showed.** A later `import --delete` kept the key of a deleted file.

**Cause.** The deletions were recorded before the guard against an empty selection.

**Fix.** An empty selection plans none. After a kill, a missing file that was to be deleted is a conflict.

**Test.** `TestRefusedExportKeepsRecord` fails on the first fix. The script passes.

**Cost.** None.

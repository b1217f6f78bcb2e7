# LB7: `export` destroys files that are written while it runs

**Found by** the tester of one lab machine, and the tester of outside reports (OS4, OS5).

**How it showed.** Created, opened and edited files were replaced or deleted with exit 0.

**Cause.** The check came long before the rename or the deletion.

**Fix.** A new file never replaces one. An old file is exchanged or renamed to a temporary name, checked there by content and for
writers, and put back if it has changed. That name holds the digests of the contents that may be deleted, so the export after a kill
keeps any other content as `bkv-displaced-*`. Where files cannot be exchanged, a hard link displaces them.

**Test.** `TestExportKeepsFilesWrittenWhileItRuns` fails on 0.3. `TestNoWriteIsLostAtAnyStepOfExport` writes and kills at each step; 40
of its 403 cases fail if the cleanup deletes displaced files. The three scripts pass. Of 24,000 appends that raced with exports, 0.3
lost 481, and 306 with kills; the fix lost none in either run.

**Cost.** A replaced file is hashed twice and renamed once more. Replacing 20,000 files took 3.5 and 4.2 s instead of 3.2 and 2.9 s, on
a loaded machine. No system call replaces a file conditionally, so docs/files.md lists two remaining windows. The test leaves out the
one of them that it can reach: a rename onto the path where files cannot be exchanged. NFS and SMB were not run.

# XH1, XH2: the append-only job stops maintenance, or a lab's syncs

**Found by** an independent tester, with the job of docs/backups.md on ext4.

**How it showed.** After one reset connection during a push, every later maintenance step ended without a warning, so bit rot stayed, and `maintain` and `repair` exited 1 (XH1).
A lab whose refused push the scrub had copied to the other server got exit 5 from every sync (XH2).

**Cause.** A seal, a side file and a range file are written by a replace whose name determines the content, so any client repeats it freely. The job makes those files append-only, and the repetition then fails with EPERM.
A step takes that error for a read-only key. The test fixture had protected only data files and copies, and no test repeated a copy.

**Fix.** All three go through `Store.replaceFile`. After a rejection, it syncs the directory, reads the file, and succeeds if the bytes are equal. A read-only key fails at that sync, and a corrupt file at the comparison.
Every other replace of the program is outside the protected directories. The fixture now protects what the job does.

**Cost.** None without a rejection.

**Tests.** `TestAppendOnlyFileCountsAsWrittenOnlyIfItIsDurableAndEqual` and `TestAppendOnlyPairIsMaintainedAfterAnIncompleteRollback`. The tester's two scripts pass.

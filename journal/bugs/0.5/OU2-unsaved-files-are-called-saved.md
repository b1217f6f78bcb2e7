# OU2, US6, CN10, US8, US9: files were never saved or reported, while `status` said `Saved`

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A linked subdirectory, a file that was replaced every 3 s, a conflicting log, and a file whose value's loss had been accepted were in no saved commit. The manual allowed deleting them.
- **Cause.** `Saved` described commits only. The job dropped each skip that is no failure of `bkv import`, and the stat cache hid a file whose value was lost.
- **Fix.** [One state for each file](../../file-states.md). `status` examines each file itself, and prints `Saved` only if none is pending or failed. An entry of the stat cache covers the number of lost objects, and a file with one gets no entry until a later sync has succeeded.
- **Test.** `TestFileIsListedUntilItsCurrentBytesAreOnEveryServer`, `TestLinkFailsTheJobUntilItIsExcluded`, `TestFileThatStaysTooRecentFailsTheJob`, `TestFileOfALostValueIsListedUntilItIsSentAgain`, `TestRandomFaultsLoseNoFileThatStatusCallsSaved`.

# ME10, US15: the conflict of an append-only file described its manifest

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Files of 2, 6 and 4 bytes were each reported with 111 bytes, and the text of a manifest.
- **Cause.** The report described the stored value.
- **Fix.** It takes the size and hash from the manifest, and a short text from the segments of any head that starts with that content, which the hash verifies. So the base needs no tree of its own.
- **Test.** `TestConflictOfAnAppendOnlyFileDescribesItsContent`.

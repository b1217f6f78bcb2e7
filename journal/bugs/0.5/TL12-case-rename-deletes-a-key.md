# TL12: on a disk that ignores case, `import --delete` of unchanged files deleted a key

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** After a key was renamed in case and exported, the import staged the deletion of the new key.
- **Cause.** The file got its earlier key, and `IsMissing` took an existing file for a missing one unless it had just changed.
- **Fix.** A key whose path leads to a file is never missing. The choice of names stays, since an export needs the earlier key to find the base of such a file. With the keys `Run/a` and `run/z`, an import still adds `Run/z`.
- **Test.** `TestKeyWhosePathLeadsToAFileIsNotMissing`.

# TL12: on a disk that ignores case, `import --delete` of unchanged files deleted a key

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** After a key was renamed in case and exported, the import staged the deletion of the new key.
- **Cause.** The file got its earlier key, and `IsMissing` took an existing file for a missing one unless it had just changed.
- **Fix.** A key whose path leads to a file is never missing. The choice of names stays, since an export needs the earlier key to find the base of such a file.
- **Two directories.** With the keys `Run/a` and `run/z`, an import added `Run/z`, because a directory had one prefix. It now has every prefix that equals its name, and a file without a key under the first takes one under another.
  The search for those reads only stored nodes, so a lazy clone downloads no other lab's. It was tested on a disk that distinguishes case, with the detection overridden.
- **Tests.** `TestKeyWhosePathLeadsToAFileIsNotMissing`, `TestFileKeepsItsKeyIfTwoDirectoriesDifferInCase`.

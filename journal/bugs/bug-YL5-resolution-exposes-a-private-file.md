# YL5: a resolution stores a private file in an open `.bkv`, and the resolve file is public

**Found by** the tester of the clients.

**How it showed.** `.bkv` kept mode 0755, and the file of `--write-resolve` got 0644 in a private clone.

**Cause.** Only `import`, `Repository.Put` and `export` applied the rules of private files.

**Fix.** `Batch.Put` and the file of a resolution close `.bkv` too. The resolve file of a private clone has mode 0600.

**Test.** `TestPrivateFileOfABatchOrAResolutionClosesAClone` and `TestResolveFileIsAsPrivateAsItsRepository` fail without the fix.

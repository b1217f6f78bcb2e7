# `repair --rolled-back` admitted an empty directory

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** With one server's volume unmounted, that command filled the mount point, and retired the real disk.
- **Cause.** The flag implied `--admit` for every kind of server, although it states that each has its old store directory.
- **Fix.** Without `--admit` it exits 8 for an empty one, before any write. So does `--single-server`, in which a second tester found the same (YR7).
- **Test.** `TestRolledBackAloneAdmitsNoEmptyDirectory`.

# TL4: behind a symbolic link, `clone URL ../lab` reconfigures another repository

**Found by** the tester of clients.

**How it showed.** In a working directory that was entered through a link, `clone` created `../lab` in one place, and then opened and
overwrote the configuration of another.

**Cause.** `filepath.Abs` removes `..` from `$PWD`, and the kernel from the physical directory.

**Fix.** `vfs.MakeAbsolute` takes a leading `..` as the kernel does, for repositories and for local remotes.

**Test.** `TestParentOfALinkedWorkingDirectoryIsTheKernels` fails without the fix. The tester's script passes.

# TL11: `watch-state.json` ignored the group of a shared clone

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** With a watcher under umask 077, each other member's `status` showed every job as never run.
- **Cause.** The file was written without the store's file system, which adds the group's access.
- **Fix.** It and `watch-branches.json` are written through `vfs.ProtectOwner`.
- **Test.** `TestWatcherSharesItsStateWithTheGroupOfItsClone`.

# TQ4: the documented command cannot delete the marker of a failed fsync

**Found by** the second tester of the protocol.

**How it showed.** On a server with the append-only setup of docs/setup.md and the file `packs/failed-fsync`, `rmdir` failed with
"Operation not permitted". `repair` exited 8, and every push 5.

**Cause.** The fix of TP11 made that marker a file, so the cron job makes it append-only too.

**Fix.** The page's command now lifts the marker's attribute, and deletes a file or a directory. The page also names the effects of an outdated
marker and of a corrupt, immutable `format`.

**Test.** None in CI, as `chattr` needs root and a suitable file system. The tester's script runs the page's command on ext4 and then `repair`
and `sync`; it now passes.

# WL14: one key with a path over `PATH_MAX` stops every later export

**Found by** the fourth tester of the clients.

**How it showed.** The first export wrote the file. Once its value had changed, each export exited 1 without writing the other keys.

**Cause.** Files are created relative to their directory, but their ACL is read, and they are synced and imported, by their full path.

**Fix.** A key whose full path the system refuses is reported like any key that cannot be a file.

**Test.** `TestKeyWhoseFullPathIsTooLongStopsNoExport` fails without the fix, and the script passes with it.

**Cost.** Such a key is no longer written by the first export either.

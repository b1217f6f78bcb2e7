# TP11: on `bkv-fileserver` a failed fsync leaves no marker

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** After a restart without a remount, healing returned the server to service, and a power loss left it unreadable.

**Cause.** The server refused to create the marker, like every other write.

**Fix.** The marker is a file, and the server still appends to a file of that name, although it reports the error. An earlier
`bkv-fileserver` does not.

**Test.** `TestFailedSyncOutlastsARestartOfTheFileServer` fails without the fix, and `TestOnlyTheMarkerIsStreamedAfterAFailedSync` checks
the server. The tester's script passes.

**Left.** If the failing append's writer dies or gets no reply, and no other client appends to `lengths` before the restart, there is no
marker.

# CO4: a long read of a record does not resume

**Found by** the independent check of 9dcd9345.

**How it showed.** Over connections that end after 200 KB, a lab that was 700 pushes behind could never fetch.

**Cause.** A read of an append-only file needed up to 1 MiB in one reply.

**Fix.** It continues after any reply of at least 16 KiB. A power loss can replace the end of a record between two replies, so each continuation repeats 512 bytes, and the read starts again if they differ.

**Cost.** 512 bytes for each interruption.

**Tests.** `TestLongReadOfARecordResumesAndMixesNoTwoVersions`.

# LB8: an open writer is missed

**Found by** the tester of one lab machine, and the tester of outside reports (OS3).

**How it showed.** A torn line was staged, or a logger's file was replaced.

**Cause.** Open files were listed once, and compared by path.

**Fix.** A refused read lease shows a writer at the time of use, through any path. Without leases, a list from `/proc` of at most 50 ms
is compared by inode.

**Test.** `TestWriterThroughAnotherPathIsFound` and `TestExportFindsWriterThatOpensFileLater` fail on 0.3. Both scripts pass.

**Cost.** The lease can delay a writer's open for an instant, or fail a non-blocking one.

# TO1: `--accept-loss` gives up intact values in a range file

**Found by** an independent tester, on 9dcd9345.

**How it showed.** A filled server has its small pushes in range files, and no index files. After one wrong byte in a table there, and the loss of the other server, `repair` listed all 20 values of that push as lost.

**Cause.** Without a table, the salvage scanned only the data file and the side file for records.

**Fix.** It scans every file of the pack that overlaps the slice, and its joined fragments.

**Test.** `TestSalvageFindsTheRecordsOfARangeFileWithoutItsTable`

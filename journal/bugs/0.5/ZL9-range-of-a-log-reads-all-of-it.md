# ZL9: a ranged read of an append-only file downloads all of it

- **Found by** an independent tester. Release 0.5 has it too.
- **How it showed.** The last 100 bytes of a log of 40 MB downloaded 20 MB, against at most 63 KB for an ordinary value. The Python manual promised only the overlapping chunks.
- **Cause.** The segments are checked against the hash of the whole content, so each range reads them all.
- **Open.** No fix was built. Reading only the overlapping segments would omit that check, and return bytes of a file that `get` refuses. The manual now states the cost.
- **Test.** `TestKnownIssueRangeOfAnAppendOnlyFileDownloadsAllSegments`, which is expected to fail.

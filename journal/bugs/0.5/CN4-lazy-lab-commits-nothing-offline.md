# CN4: a lazy lab committed nothing during an outage

- **Found by** the independent check of 9dcd9345.
- **How it showed.** After a pull of 3,000 keys, one new file failed each import, also that of the growing log.
- **Cause.** The import downloaded tree nodes on demand, and one failure ended it.
- **Fix.** Each sync downloads the nodes under each prefix. A scan first runs without downloads, and skips only the files whose nodes are absent. It repeats with downloads once a server answers a poll.
- **Test.** `TestOutageAfterAPullDelaysOnlyFilesWithoutLocalEntries`.

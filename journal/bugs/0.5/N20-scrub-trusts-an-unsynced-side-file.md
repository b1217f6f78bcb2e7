# N20: a power loss brought bit rot back after the scrub

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **How it showed.** A healer replaced a corrupt side file, and died before the fsync of the directory. The scrub read the new file, and a power loss then restored the old one.
- **Cause.** The scrub synced a directory only if the intact copy had followed a corrupt one in the same read.
- **Fix.** It syncs the directory of each side file or range file that it has read, if that has changed within two minutes of the earliest clock. The cost is one stat for each such directory in a batch.
  An fsync without that check would cost a replace for nearly every pack of a server that healing has filled.
- **Test.** `TestScrubSyncsTheSideFileOfAKilledHealer`.

# SL2, LG4: indexing read its input many times

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `maintain` sent 0.65 million requests for 4 million keys, and had built 17% of the key index of 40 million after 13 million. On a filled server, the ancestry index of 6 days read 8.3 GB.
- **Cause.** An update of the key index downloaded and compared up to 4,096 commits, and kept the first 131,072 entries. Each segment of the ancestry index read every record again, to take about one entry
  of a catch-up.
- **Fix.** The key index downloads only as many commits as fit at their mean size so far, and consecutive updates share their downloads. `moveQueue` keeps the entries that it has read ahead, and
  returns the slices of all moves of an entry. 4 million keys take 0.10 million requests.
- **Test.** `TestUpdateDownloadsOnlyTheCommitsThatItIndexes` (400 commits were downloaded for 26), `TestRebuildOnAFilledServerReadsEachRecordAFewTimes` (7.7 times the records, and now about 3).

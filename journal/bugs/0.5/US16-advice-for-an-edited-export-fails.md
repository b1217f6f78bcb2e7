# US16: the advice for an edited export did not work

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The advised import exited 9, because the lab's branch never had the key.
- **Cause.** An import merges with the current branch, where the key looks deleted.
- **Fix.** The advice is `bkv put KEY --file FILE`, which works on any branch. A job then says that its branch lacks that commit.
- **Test.** `TestAdviceForAnEditedExportWorks`.

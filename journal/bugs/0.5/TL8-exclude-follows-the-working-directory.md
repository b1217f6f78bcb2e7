# TL8: a relative `exclude` of `watch.toml` followed the working directory

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** A watcher that started in a subdirectory pushed the excluded files.
- **Cause.** `directory` started at the repository, and a pattern at the working directory.
- **Fix.** Both start at the repository, through `ImportOptions.PatternDirectory`.
- **Test.** `TestScanCommitsNothingOnceTheConfigHasChanged`.

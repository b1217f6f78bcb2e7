# US18: a new `exclude` had no effect until a restart

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A file that `watch.toml` excluded was pushed. A relative path in a pattern also followed the working directory, and not the repository.
- **Cause.** The watcher read the file once.
- **Fix.** Each job compares the file before each run, and an import again before its commit. A change restarts all jobs, and a mistake stops them. Patterns start at the repository.
- **Test.** `TestScanCommitsNothingOnceTheConfigHasChanged`, `TestWatcherFollowsEditsOfItsConfigAndReportsFailingImports`.

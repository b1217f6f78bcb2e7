# OU5, US11: a failing import was reported as healthy

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The second of two imports with one directory and prefix showed the state of the first. A lab that imported nothing sent the heartbeat of an idle one.
- **Cause.** States were found by a name that two jobs could share. The heartbeat had only the sync's error, and a failed one counted as sent.
- **Fix.** A name includes `repetition`. The heartbeat has the first reason for which `watch_healthy` is false, follows polls too, and is repeated ten intervals after a failure.
- **Test.** `TestImportsOfOneDirectoryHaveSeparateStates`, `TestWatcherFollowsEditsOfItsConfigAndReportsFailingImports`.

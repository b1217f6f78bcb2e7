# N28: a watcher died when the reader of its log had ended

- **Found by** the independent check of 9dcd9345.
- **How it showed.** It ended with SIGPIPE at its next log line.
- **Cause.** That is Go's default for a broken stdout or stderr.
- **Fix.** The watcher handles the signal, so the write fails instead. Ignoring it would be inherited by child processes.
- **Test.** `TestWatcherOutlivesTheReaderOfItsLog`.

# N37: a file that is appended to without a pause of 50 ms was listed as never imported

- **Found by** an earlier user check, and listed by the independent check of 9dcd9345 without a test.
- **Outcome.** It does not reproduce. Text and binary files with an append every 5 ms, and text in a loop without a pause, were imported with exit code 0 after the 2 s that `readWhenStable` waits for a stable version. No code was changed.
- **Test.** `TestFileThatIsAppendedToWithoutAPauseIsImported`.

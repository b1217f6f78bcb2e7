# GU10: pasted advice ran a branch name

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `merge --exclude` advised `bkv fetch origin lab/9$(touch marker)`.
- **Cause.** Only one message quoted its names.
- **Fix.** `refname.QuoteForShell`, and `QuotePattern` for a command that takes globs, in each message that puts a name into a command.
- **Test.** `TestAdvisedFetchIsQuoted`.

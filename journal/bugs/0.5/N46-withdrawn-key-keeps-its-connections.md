# N46: the connections of a withdrawn key kept working (open for a minute)

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **How it showed.** An open connection could still write after its key had left `bkv_authorized_keys`, unless the operator also ran `pkill -u bkv`.
- **Cause.** sshd checks a key only at the login.
- **Fix.** The setup installs a cron job that ends the account's sessions once a line has left that file. An added key ends none, so an enrolment causes no login storm.
- **What stays open.** The minute until the job runs, and a key that is added and removed between two runs. A systemd path unit would react at once, but the manual's tests run without systemd.
- **Test.** `TestManualEndsTheConnectionsOfAWithdrawnKey`, `TestKnownIssueWithdrawnKeyWorksUntilTheNextRunOfTheJob`.

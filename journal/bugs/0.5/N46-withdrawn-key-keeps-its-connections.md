# N46: the connections of a withdrawn key kept working

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **How it showed.** An open connection could still write after its key had left `bkv_authorized_keys`, unless the operator also ran `pkill -u bkv`.
- **Cause.** sshd checks a key only at the login.
- **First fix.** A cron job ends the account's sessions once a line has left that file. That left a minute, and missed for good a key that was added and removed between two runs.
- **Fix.** The setup makes the list append-only, so an enrolment works as before, and any edit that would remove a key fails. The manual's withdrawal replaces the list and ends the sessions in one line.
- **Cost.** A script or a configuration manager that rewrites the list now fails until it uses that procedure. Root can still lift the attribute by hand, and a file system may lack it, so the cron job stays for those cases.
- **Test.** `TestManualWithdrawsAKeyOnlyWithItsConnections`, `TestManualEndsTheConnectionsOfAWithdrawnKey`.

| option | why not |
|---|---|
| a systemd path unit, or inotify | it reacts after the edit, and so only shortens the time. The manual's tests also run without systemd |
| end the sessions after every change of the list | each enrolment would cause a login storm |

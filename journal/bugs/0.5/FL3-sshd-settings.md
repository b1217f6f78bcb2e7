# FL3, OU6: with the documented settings, sshd kept dead connections or accepted none

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Abandoned connections stayed for two hours. With `MaxStartups 4000` and systemd's 1,024 descriptors, OpenSSH 8.9 accepted no connection.
- **Cause.** setup.md set neither `ClientAliveInterval` nor `LimitNOFILE`.
- **Fix.** It sets both, the limit for both sshds.
- **Test.** `TestManualSetsUpAPair`.

# KB31: logins that `sftp` completes fail

**Found by** a review against other projects' bug reports.

| how it showed | cause | fix |
|---|---|---|
| "accepted none of 7 SSH keys" | Key files used up `MaxAuthTries` before the agent's keys. | The keys that remain are offered on one more connection, the agent's first. |
| One declined signature gave exit 6. | Package ssh ends a method at its first signing error. | Each key is a method of its own. If the last one is declined, the error says so at once. |
| `%L`, `%l`, `%i`, `%k`, `~user` or `$` in `IdentityFile`; `ProxyJump %r@host` | They were not expanded, or wrongly. | All tokens are expanded. `$NAME` is literal if that file exists, and otherwise a variable as before. |

Using OpenSSH's order from the start was rejected: it breaks a working key file beside an agent with six keys.

A user without an entry in the account database is no such case: OpenSSH's client exits with "No user exists for uid", and `sftp` runs that client.

**Test.** `TestEitherKeyOrderLogsInWithinMaxAuthTries`, `TestRefusedSignatureSkipsOnlyThatKey`, `TestTokensAreExpandedAsByOpenSSH` and
`TestDollarSignInAKeyPathAndTokensInProxyJump`. The three scripts pass.

**Cost.** A machine with more keys than `MaxAuthTries` can make two failed connections for a login instead of one, which counts toward sshd's penalties.
`%C` is that of OpenSSH 9.2, so it omits the jump host.

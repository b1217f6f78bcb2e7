# Undoing a replacement needs an explicit admission

**Problem.** A lab that had missed `set-url` was told that its server "has lost data; run `bkv repair`". That repair admitted the retired
directory, and retired its replacement for every other lab.

| option | result |
|---|---|
| Change only the message | Many messages advise `repair`, and so does the manual. The command itself had to become harmless. |
| Require a flag for every admission | It would break the documented first replacement and restore, for no gain in these formats. |
| Guess from the clone's history whether it is the operator's | A new clone with outdated URLs looks like an operator's. |
| **Require `--admit` if the other server has recorded the admission of another directory** | Chosen. `--start` still admits an empty directory, as that is its only purpose. |

**Cost.** A second replacement at a new URL looks like the retired directory, so a plain `repair` no longer fills it.
An operation that finds a loss lists the other server's markers, one round trip, to name the right cause.

**Not ended.** UI1 and PR5: there the other server has no record of the replacement, so nothing shows that a directory is retired.

**A copy of the other server.** The positions in a copied record describe the other server, so clients took the intact one for lost. A record's first
entry has a nonce that follows from its server's identity. Any read from offset 0 now compares it, which also covers a copy under the right `format` file.

**Maintenance during `set-url`.** A step holds no transfer lock, and listed the clone's heads after it had opened the earlier URLs. With no intact
server there, it restored a commit that had been pushed only to the new ones. The step now ends if the URLs have changed.

# TC1 and TC4: an unreadable sector hides the last entry of a record

**Found by** an independent tester, at 9dcd9345.

**How it showed.** While one server could not read a sector, and the other lacked that entry, a push replaced a saved commit or moved a saved tag, a fetch omitted the commit for good, and `remote gc` deleted its pack.

**Cause.** A bad sector reads as zeros, like the remains of a torn append. Only a client with one URL asked whether such bytes hide an entry.

**Fix.** A reply now says where its last bad sector ends. If that follows the last accepted entry of a record or of `state`, and an entry fits, the read is a loss of that server and is not cached. The flag is written only if the bytes are still unreadable at the end of the command.
A record is never rewritten, so a lasting bad sector would keep the server out of service. The return to service therefore appends a *waiver*: a receipt that names those bytes and the entry before them, which 0.5 ignores.

| option | outcome |
|---|---|
| Search the notes for a later entry, as with one URL | A killed push has no note, and the feed may be unreadable too. |
| Fail only the command | Nothing would heal a lasting bad sector. |
| Let any later fence end the doubt | `remote gc` fences too, and compares nothing with the other server. |

Unreadable entries before the last one stop nothing: the closure of a head follows links, and a refusal would end `remote gc` for good.

**Cost.** No request. A read error that lasts for a whole command takes that server out of service until it is healed, and both if the other is stale already.

**Tests.** `TestNoCommandDecidesOnARecordWhoseLastEntryIsUnreadable`, `TestServerWithALastingBadSectorAfterItsLastEntryReturnsToService`.

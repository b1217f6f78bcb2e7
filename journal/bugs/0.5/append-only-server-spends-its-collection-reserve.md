# Maintenance spends the collection reserve of a full, append-only server

**Found by** a tester's lead, and reproduced on a tmpfs behind OpenSSH, with the manual's protection and one refused push.

**How it showed.** Each `maintain` raised the collection count twice, and then failed to delete. After 31 runs, the reserve was gone, and the collection reserve had 180,219 of 262,144 bytes. That is what `remote gc` needs once the protection is lifted.

**Cause.** A collection deletes last, so it learned only then that it could not.

**Fix.** The collection of a step first deletes the index file of one unreached pack, which is derived and so needs no fence. If that is refused, it omits that server's packs, and warns.
A torn upload has no index file, so a refused deletion creates an empty one for the next step. In the same run, neither reserve nor `state` changed.

| option | why not |
|---|---|
| Truncate a file to its own size | A late one could cut a pack that has grown. `format` never grows, but its owner need not be that of the packs. |
| Store the refusal on the server | The disk is full, and each expiry would spend another piece. |

**Test.** `TestStepsOnAFullAppendOnlyServerDoNotRepeatTheirCollection`.

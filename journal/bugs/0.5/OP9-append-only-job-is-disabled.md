# OP9, N43: one `mkdir` by any key disabled the append-only job

- **Found by** the independent check of 9dcd9345.
- **How it showed.** After `mkdir store-0`, the key deleted a saved pack, and no command reported the directory.
- **Cause.** With dash, `cd store-*` takes the first match. The backup had the same `cd`. A key could also rename the store directory, and delete the feeds and `absent`.
- **Fix.** The parent is immutable, so the storage probe now runs in the store directory. The job covers every match, the feeds and `absent`. `remote status` warns of a second directory, and the backup and the protection refuse one. A new file is still unprotected for up to a minute: Linux does not let a file inherit the attribute.
- **Test.** `TestManualProtectsSavedDataFromALabsKey`.

Two attempts to close that minute (N43) have failed:

| attempt | result |
|---|---|
| `chattr +a` on the directory of a pack | On ext4, a new file in it has no attribute, so a key can still empty it. |
| `sftp-server -P remove,setstat,fsetstat,rename,posix-rename` | The delete is refused, but `put` of an empty file leaves 0 bytes: the truncation is a flag of `open`, which every push needs. |

An AppArmor profile with only the append permission might close it. That is untested, since the tests have no security module.

# OP9, N43: one `mkdir` by any key disabled the append-only job

- **Found by** the independent check of 9dcd9345.
- **How it showed.** After `mkdir store-0`, the key deleted a saved pack, and no command reported the directory.
- **Cause.** With dash, `cd store-*` takes the first match. The backup had the same `cd`. A key could also rename the store directory, and delete the feeds and `absent`.
- **Fix.** The parent is immutable, so the storage probe now runs in the store directory. The job covers every match, the feeds and `absent`. `remote status` warns of a second directory, and the backup and the protection refuse one. A new file is still unprotected for up to a minute: Linux does not let a file inherit the attribute.
- **Test.** `TestManualProtectsSavedDataFromALabsKey`.

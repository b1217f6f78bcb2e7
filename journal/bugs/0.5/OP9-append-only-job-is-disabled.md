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

**A faster job would not end it.** The attribute is checked when a file is opened. On tmpfs, a descriptor that was opened for writing before `chattr +a` still overwrote the file afterwards.
So a key that opens a pack before any job has seen it keeps that access until its session ends, which the withdrawal of the key brings about.

| attempt | why it fails |
|---|---|
| inotify instead of cron | the file exists before its event, so a descriptor can precede the attribute |
| a push waits until its pack is protected | it takes 30 s on average instead of 1, the seven operations show the attribute only by a refused delete, truncate or replace, and the earlier descriptor remains |
| packs that root creates in advance | the server would have to know the format, and side files and new records have names that no one can predict |

No client can end it either. A server has no condition on a delete or a truncate, and a stolen key sends the same bytes as the lab's own rollback or `remote gc`, which need them.

## Second reading of the argument

**N43 stays open.** A stolen key does send the bytes of a rollback. But the job refuses both a minute later, and pushes, healing and maintenance go on (`TestAppendOnlyPairHealsALossOfData`), so refusing both prevents no ordinary use.
What is missing is a way to refuse them from a file's creation on. The fix to try is the untested one above: a security module that gives the SFTP server only the append permission on those paths. Only a server without any such protection is a limit.

| attempt with a security module | result |
|---|---|
| Landlock (ABI 11), without the rights to truncate and to remove a file | A delete and an open that truncates are refused, and an append works. But a write at offset 0 still overwrites the file, since Landlock has one right for both kinds of write. |
| AppArmor, which has a permission for appends alone | Still untested: the kernel of the tests lacks it. The manual has no procedure that its tests cannot run. |

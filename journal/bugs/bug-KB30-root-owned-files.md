# KB30: after one command as root, the account cannot write

**Found by** the tester of outside reports of release 0.2.

**How it showed.** After `sudo bkv sync`, the owner's `put` failed with "permission denied".

**Cause.** Root created the new manifest and packs as its own.

**Fix.** Root only reads another user's repository, and the error gives the `sudo -u` command. Changing the owner of new files was
rejected: root would then give away files through paths that the other user controls.

**Test.** `TestRootOnlyReadsOtherUsersRepository` fails on 0.3. The script passes. It is skipped unless it runs as root.

**Cost.** A container that runs as root on a user's clone must run as that user.

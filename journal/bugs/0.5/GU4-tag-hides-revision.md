# GU4: a tag hid a hash prefix, or joined a glob of remote branches

- **Found by** the independent check of 9dcd9345.
- **How it showed.** After `bkv tag HASH` without a name, that prefix named another commit in every clone. `merge 'origin/lab/*'` merged a tag `origin/lab/1-test`.
- **Cause.** A ref took precedence over a hash prefix, and a glob matched in every namespace.
- **Fix.** A ref and a unique prefix of another commit exit 2. A lazy clone downloads its history for that check only if the name has 12 or more hexadecimal digits. A glob that starts with a remote's name matches no tag, and the export job resolves its branch by its full name.
- **Test.** `TestTagHidesNoHashPrefixOrRemoteBranch`.

# D3: `bkv-fileserver` does not sync the root that it creates

**Found by** the tester of durability.

**How it showed.** After a push with exit 0 and a power loss under the strictest POSIX rules, the server's whole directory was gone.

**Cause.** `Start` created the root without syncing its parents, and `Mkdir(".")` returned before its sync if the directory existed.

**Fix.** `Start` creates each directory durably, and `Mkdir(".")` syncs the parent of an existing root too, unless that parent is unreadable
or read-only.

**Test.** `TestCreatedRootSurvivesAPowerLoss`, and a new step of `TestWritesSyncFilesAndDirectories`, which fails on 0.3.
`repro_unsynced_root.py` passes.

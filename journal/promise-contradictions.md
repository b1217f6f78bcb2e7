# The contradictions among the promises of release 0.5

An independent list of the promises ended with 17 contradictions. Each was compared with the program and the manual of 8ab3b144.

| contradiction | outcome |
|---|---|
| `repair --admit` probes the storage, but did not for a directory that had kept its name | the program is fixed ([N22](bugs/0.5/N22-unsafe-server-is-not-tested-again.md)). The changelog's claim that a first push of 0.5 has no probe was wrong, and is gone |
| racing healers move a branch back; a saved push is on one server | fixed before, by fences and marks. The known issues list what remains |
| no command removes saved data, a branch and a tag never move back, and `remote gc` removes no saved object | the pages now name `--accept-loss` and `--include-retained`, which follow a loss on every server |
| a ref has its data, but a fetch can meet a lost object | the promise is about the time of the push. A later loss gives an error |
| no promise depends on a clock, but a late truncate does | that needs a restore without a rename, which the promise now states |
| exit 2 and 4 change nothing, and a refused commit is not published, but a `sync` may have offered it | the table of exit codes now agrees with the guarantees. A sync cancels its offer, and cannot undo another's merge of it |
| an old disk heals itself, but a restored one needs an admission | the first is a rollback under the same name; the page says so |
| formatting never conflicts; a lazy clone answers as a full one; readers never wait | each now names its exception, or says that readers take no lock |
| an upgrade needs 0.8 GB, but took 898 MiB | the manual says 1 GB |
| a watcher took 127 MiB; a lazy first import conflicted | fixed before |
| merges have other hashes than in 0.4 | no remote serves both releases |
| a pull follows links instead of bucket digests; a bounded step does not truncate; nothing was measured above 20 GB | stated choices and limits, which stay |

# N24, N25: an unrenamed copy of a server counted as that server (fixed once it is admitted)

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **How it showed.** After a copy was admitted in a new repository, the original still saved pushes (N24). A real server beside a used spare got that spare's pushes (N25).
- **Cause.** The name of the store directory is a server's identity, and a server offers no rename. An admission that found no new name wrote nothing, since it may be a repeat.
- **Fix.** Such an admission now raises the generation, and stores it as the minimum in `last-admission`. A second URL of one directory shows that write, and an original does not. A directory below the minimum is no member: it gets no
  push, no snapshot and no healing. The setting also has a digest of the URLs of the last admission, so a repeat still writes nothing.
- **Cost.** No request in any other command. After such an admission, [only a clone with its URLs](needless-admission-ends-healing.md) heals a rollback of one disk to before it, or a kill between its two entries. Release 0.5 ignores the setting, and heals the original as before.
- **Tests.** `TestAdmissionOfAnUnrenamedCopyTakesItsOriginalOutOfService`, `TestAdmittedUnrenamedCopiesPassNoPushToARealServer`, and the others in their file. The simulation admits with `--rolled-back`, which confirms nothing.

An earlier note called this impossible, because the original then equals a rollback of the copy. That is true, but only a rollback across an admission has to be refused, and one across a rename already is.

| option | why not |
|---|---|
| a minimum in every admission | each rollback of a survivor across a replacement would need an operator |
| a position in each `state` instead of the generation | it survives a kill between the two entries, but needs a read before each decision on a lagging member |
| a host key, or the ID of the file system | HTTP has neither, a cloned disk has both, and a reinstalled server changes them |

## Without an admission

No client can fix the rest. Each case has a twin with the same files, URLs and replies, and the opposite right result.

| bug | its history | the twin | what the twin needs |
|---|---|---|---|
| N24 | The second server is copied to a new URL, which one clone reads. A lab pushes with the old URLs. | The second server gets a second URL, as by the manual's second sshd, which one clone reads. | That lab's push exits 0. Nothing that it can read differs. |
| N25 | Both servers are copied to new URLs, and the copies take a push. A clone combines the first original with the second copy. | Both servers get second URLs, and take a push through them. The first one's disk is then rolled back. A clone has one URL of each kind. | Healing gives the first server that saved push. |

Refusing both would need an admission for each spelling of a URL, and so for each name, port, proxy and `~/.ssh/config` of a lab. An entry cannot store its author's URLs to any effect, since they are equal in each pair of histories.
The tests are `TestKnownIssueOriginalOfAnUnrenamedCopyStillSavesPushes` and `TestKnownIssueUnrenamedCopyPassesItsPushesToARealServer`.

A tester confirmed that one lab of release 0.5 with the old URL undoes an admission: the original and the copy then take each other out of service, as before the fix. Only `remote upgrade` may stop that release.
If both servers are copied, no write of the admission reaches an original, with or without a rename. That is the manual's rehearsal, which must leave the real servers in service, so the manual now says so.

## Second reading of the argument

**Both stay open.** The twins leave the same files, but that is only half of a limit.

- **N24.** Over SFTP, a copy on another machine usually has another host key, so the replies differ from those of a second sshd. If the admission stored each member's host keys, a client could refuse that copy until it is admitted.
  A reinstalled server would need one admission, which is a cost. Only a cloned disk and HTTP would remain. The case of release 0.5 has no twin either: a required feature stops that release.
- **N25.** Refusing both histories needs no admission for each spelling. An entry could store a digest of each of its author's URLs. A healer that shares the URL of the source with that author, but not the URL of the destination, would then leave the push alone.
  In the twin, the author's own clone heals it, or any other with a consistent pair of URLs. That delays a healing, and stops no lab.

Neither fix was built.

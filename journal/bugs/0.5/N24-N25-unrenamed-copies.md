# N24, N25: an unrenamed copy of a server counts as that server (open)

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **Cause.** The name of the store directory is a server's identity, and a server offers no rename.
- **Tests.** `TestKnownIssueOriginalOfAnUnrenamedCopyStillSavesPushes`, `TestKnownIssueUnrenamedCopyPassesItsPushesToARealServer`.

## A fix that was undone

In commit 6a13614d, an admission that found no new directory raised the generation, and stored it as a minimum. A second URL of one directory shows that write, and an original does not, so a directory below the minimum was no member.
A digest of the URLs kept a repeat from writing. That ended both bugs for a copy that is admitted, at no request in any other command. Independent testers then found four faults.

| case | result |
|---|---|
| a needless admission, and later a rollback or a short `state` of one server | the pair no longer healed itself, which the manual promises. Commit 8db8198f [ended that](needless-admission-ends-healing.md) for the admission's own URLs |
| the same through other spellings of the URLs | the labs still did not heal it |
| one lab of release 0.5 has the old URL | it heals the original, and the two take each other out of service as before |
| both servers are copied | no write reaches the originals, which keep saving. A rehearsal needs exactly that |

The second is the first twin below, so no variant avoids it. It follows a documented, harmless command, whereas N24 needs a step against the manual, and its pushes are still on two disks.
`TestRollbackAcrossAnAdmissionAtAnotherURLIsHealed` now guards that case.

## The twins

Each case has a twin with the same files, URLs and replies, and the opposite right result.

| bug | its history | the twin | what the twin needs |
|---|---|---|---|
| N24 | The second server is copied to a new URL, and admitted there. A lab pushes with the old URLs. | The second server has a second URL, as by the manual's second sshd, and is admitted there. Its disk is then rolled back to before that. | Healing returns it to service. |
| N24 | The same, without an admission. | The second server gets a second URL, which one clone reads. | That lab's push exits 0. |
| N25 | Both servers are copied to new URLs, and the copies take a push. A clone combines the first original with the second copy. | Both servers get second URLs, and take a push through them. The first one's disk is then rolled back. A clone has one URL of each kind. | Healing gives the first server that saved push. |

Refusing both would need an admission for each spelling of a URL, and after each such rollback. An entry cannot store its author's URLs to any effect, since they are equal in each pair of histories.
A host key or the ID of the file system would tell some copies apart, but not over HTTP, and not a cloned disk. Both also change when a real server is reinstalled or moved.

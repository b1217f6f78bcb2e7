# N24, N25: an unrenamed copy of a server counts as that server (open)

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **Cause.** The name of the store directory is a server's identity, and a server offers no rename.
- **Tests.** `TestKnownIssueOriginalOfAnUnrenamedCopyStillSavesPushes`, `TestKnownIssueUnrenamedCopyPassesItsPushesToARealServer`.

No client can fix either, since each has a twin with the same files and the opposite right result.

| bug | its history | the twin | what the twin needs |
|---|---|---|---|
| N24 | The second server is copied to a new URL, and a new repository admits it. | The second server has a second URL, and the operator repeats an admission there. | A repeated admission changes nothing, and the labs with the first URL keep saving. |
| N25 | Both servers are copied, the copies take a push, and a clone combines the first original with the second copy. | Both servers move to new URLs and take a push. The first one's disk is then rolled back. | Healing gives the first server that saved push. |

A token that the admission writes into the copy does not help: the original then equals a rollback of the copy, which a pair heals by itself. URLs in the snapshot differ between machines, and change in the twins too.
A host key or the ID of the file system would tell some copies apart, but not over HTTP, and not a cloned disk. Both also change when a real server is reinstalled or moved. None of these was built.

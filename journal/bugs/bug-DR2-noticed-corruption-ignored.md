# DR2: a push exits 0 on corruption that its clone has read

**Found** by the review of the design.

**Showed as** a new value that the first server could not return. The clone had read the corrupt base, but its rewrite failed after the
result was final, or a corrupt header had kept the object off the list.

**Cause.** The list of corrupt objects was the only protection, and was applied after the verdict.

**Fix.** A changed value no longer depends on that list: the push [sends or reads back](bug-KB13-new-value-unreadable.md) whatever a changed value needs.
The rewrite of other objects [now precedes the verdict](bug-TP2-sync-ignores-findings.md).
`rewriteCorruptObjects` also dropped an object from the list if its local read failed, and now keeps it. `AddUpload` still evicts the
samples of the oldest of 1,024 unsaved uploads, but their commits stay in `UnsavedCommits`, which has no limit.

**Tests.** Those of KB13, which corrupt the base without the clone's knowledge, and so include this case. The script
`i_push_ignores_noticed_corruption.py` passes.

**Cost.** That of KB13.

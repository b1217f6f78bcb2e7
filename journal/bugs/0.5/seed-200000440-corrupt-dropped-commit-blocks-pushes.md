# A corrupt commit that no ref needs blocked every push of its ancestors

**Found by** the simulation, seed 200000440 at 0ae622d0.

**How it showed.** A sync uploaded a merge, and failed. The clone's pack was then truncated within that merge. `repair` discarded it, since no ref
needed it, and exited 0. Every later push of that branch exited 8 with the merge's hash.

**Cause.** The push linked to the earlier upload, which has the branch's own commits too. To read back what that upload depends on, it walks all of
its commits in the clone. A commit that `gc` had freed already discarded the upload, but a corrupt one failed the push.

**Fix.** Both discard the upload. The new one reads only the commits that are pushed, so corruption in those is still reported.

**Test.** `TestPushSavesACommitOfAnUploadWhoseOtherCommitIsCorruptInTheClone`.

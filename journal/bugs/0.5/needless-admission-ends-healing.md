# After an admission with nothing to admit, a pair does not heal a rollback

- **Found by** an independent tester of the [fix of N24](N24-N25-unrenamed-copies.md), which had caused it.
- **How it showed.** The first `repair --admit` of a healthy pair exited 0. One server was later rolled back to before it, or lost the end of `state`. Every sync then exited 5 until another admission.
- **Cause.** That admission raises the minimum generation, and a directory below it counted as the original of a copy, at any URL.
- **Fix.** A client whose URLs have the digest of the last admission treats that directory as rolled back, since its URL led to the admitted one.
- **Cost.** If one URL leads to the copy on the admitting machine and to the original on another, as with an outdated host name, the original is healed as in release 0.5.
  Machines that spell the URLs differently still exit 5 until a clone with those of the admission has run maintenance, or another admission follows.
- **Not built.** Storing a digest in `remote init`. It has the same cost, and would not help the remotes of release 0.5, or an admission with other URLs.
- **Test.** `TestRollbackAcrossAnAdmissionIsHealedAtTheURLsOfThatAdmission`.
- **Later.** Another tester showed the same fault through other spellings of the URLs, so the [whole mechanism was undone](N24-N25-unrenamed-copies.md#a-fix-that-was-undone).

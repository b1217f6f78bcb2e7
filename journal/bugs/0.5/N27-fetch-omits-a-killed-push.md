# N27: a fetch of all branches omitted the head of a killed push

- **Found** before release 0.5, and listed again by the independent check of 9dcd9345.
- **How it showed.** A fetch of the branch's name showed the head, and a fetch of all branches did not, until the next push or sweep.
- **Cause.** A note follows its entry, so a killed writer leaves none. Only the record itself has then changed, and an append changes no directory.
- **Fix.** `fetch`, and `pull` of a pattern, list the records beside the feeds. A clone stores the sizes at which it has read a record with a fence or a void entry, since it would otherwise read all of them in each fetch after a repair.
  A plain `pull` and a `sync` read the branch that they merge by its name, and stay on the feeds for the others. So do `ls-remote`, `reflog` and `remote status`.
- **Test.** `TestFetchOfAllBranchesHasAKilledPush`, `TestFetchReadsAFencedRecordOnceAndFindsItsNextEntryWithoutANote`.

| option | cost | result |
|---|---|---|
| List in each read of a pattern | An idle fetch of 3,000 branches from a pair has 552 requests instead of 36. OpenSSH sends 499 KB for one such listing. | Chosen for the explicit commands only, so that no lab's sync pays for it. `index_bytes` does not count a listing. |
| A second note, before the entry | One more append in each push | Not built. A reader that takes new cursors between that note and a late entry still misses it. |
| The only note before the entry | None in requests | Not built. The same reader would miss a saved push, and so would release 0.5. |
| A reader that finds such an entry writes its note | One append for that reader | Not built. It does nothing until somebody names the branch, and needs write access. |

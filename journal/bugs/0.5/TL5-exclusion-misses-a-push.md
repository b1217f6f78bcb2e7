# TL5: `pull --exclude` merged a commit of the excluded lab

- **Found by** a tester of the clients, at 9dcd9345.
- **How it showed.** The excluded lab's push was killed before its note, or ran during the fetch, and another lab had pulled it.
- **Cause.** A pull skipped the check for unseen pushes, although a fetch is no snapshot. The check itself read the records through a glob, which omits an entry without a note.
- **Fix.** A pull runs the check too. It reads the excluded branches' records by name, after the kept heads are fixed, and `revert A..B` reads those of all fetched branches. A listing of the records finds a new branch whose first push was killed. That costs, on each server, one request for each named branch and up to 257 for the listing, and only if the commit graph leaves the answer open. Trusting the sizes of the listing for every record was simpler, but read 500 KB instead of 26 KB after a repair. A pull now also refuses if the excluded lab pushes between its fetch and its check.
- **Test.** `TestPushWithoutANoteKeepsItsOwner`.

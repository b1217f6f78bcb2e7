# TS5: a retired server still returns to service (one case open)

**Found by** the second tester of repair.

**How it showed.** As TO4, if the lab that missed `set-url` runs release 0.3, or if `buckets/` was deleted on the other server. That lab's
`sync` exited 0, and one disk failure then lost its commit.

**Cause.** A replacement had no identity of its own. The only evidence was a cursor under `buckets/`, which earlier releases never read, and
which a restore or a replacement of the other server lost too.

**Fix.** Each epoch has a random ID, with a marker in `packs/epochs/` on both servers. Each epoch after a loss admits one directory, and
maintenance heals no other. A healed server gets the other's markers. Releases 0.2 and 0.3 read `buckets/cursors/reserved-epoch` before they
heal, so an admission makes that a directory, and each maintenance step restores it.

**Tests.** `TestRetiredServerStaysOutOfServiceWithoutDerivedFiles`, the model test `TestOnlyTheLastAdmittedDirectorySavesPushes`, and four more in
`epoch_identity_test.go` fail without the fix. The script passes with both triggers.

**Second fix.** Releases 0.2 and 0.3 still heal a retired server between a deletion of `buckets/` and the next step of 0.4; 0.1 heals only by `repair`.
Release 0.4 then saved its pushes there too. Now each clone checks a server's admission once in each epoch, and gives a retired server the stale flag, which
stops every release. `TestPushFlagsARetiredServerThatAnEarlierReleaseHasHealed` fails without that. With the real 0.3, both releases then exit 5 on the retired
server, and 0 on the replacement after one step.

**What remains.** Until a clone of 0.4 has pushed or run maintenance, the earlier release's own pushes exit 0 on the retired server. The documented backup
omits `buckets/`, so its restore also begins that interval. A required feature in `format` would stop those releases, but also every push of every such machine after
each replacement, and an immutable `format` cannot get one. No other file was found that only their healing needs.
The expected failure is `TestKnownIssueEarlierReleaseHealsARetiredServerWithoutDerivedFiles`. It models their step as the read of that cursor, and then a repair without markers.

**Verdict.** No fix was found that lets those releases push. Only their code runs in that interval, so a fix has to be a state of the files. The retired server was
unreachable, and has none. On the other one, what remains after the deletion is `format`, `lengths` and the packs. For those releases, they describe the same pair in two
histories: the server was replaced and its old disk answers, or it was healed in place and then restored from a backup. They heal in the second, so they do in the first.
A feature, an entry or a head that they cannot read does stop them, but stops their pushes or fetches too. That would leave each such lab's commits on no server after
every replacement, where this bug leaves them on the other server and on the retired one. It was not built.

**Cost.** After an admission, 0.2 and 0.3 neither heal nor run `repair`. A copy that a clone heals at another URL retires its original
until a `repair`. A clone lists the markers once in each epoch, and the check adds one round trip for each new epoch of a server. A server that has lost its marker
leaves service if a clone reaches it by another URL and has never seen that marker.

**Changed fault test.** `TestMaintenanceSurvivesRandomLosses` edits random entries of `buckets/*/*`, and cannot open the new directory. It now skips directories.

**Review.** Costly, not impossible, and the verdict now says "found". Release 0.4 chooses what a replacement writes, so the two histories need not have equal
files. That none of those files stops only the healing of 0.2 and 0.3 is the result of a search. Stopping those releases would be safe.

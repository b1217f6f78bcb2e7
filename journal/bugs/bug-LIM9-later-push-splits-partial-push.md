# LIM9: a later push brings one branch of a partial push to the other server

**Found** by the review of the design; 0.3 listed it as a limit.

**Showed as** a second server with the new `left` and the old `right`, after a partial push of both and a later push of `left`.

**Cause.** A push to a lagging server moved its ref past the missed entries, and only flagged that.

**Fix.** `waitForReplication` follows the ref's tokens back through the other server's record. If a missed entry has moved other refs that
would stay behind, the push runs replication first, and exits 5 if that has not succeeded within the retry timeout.

**Tests.** All six cases of `TestLaterPushBringsAMissedPushOfSeveralBranchesWhole` failed before, and `e_later_push_splits_partial_push.py`
passes. Two tests require that other pushes do not wait. The simulation's model of release 0.1 has no replication, so seed 149 waited in
vain; the model now skips the wait, as that release does.

The first version ran only steps of 3 s under the lease. In 3 of 6,000 schedules (502524, 502694, 505029) those did not copy the push in time,
as another client held the lease or the step was too short. The last step now ignores the lease and has 30 s. The three pass with that change,
and `TestPushReplicatesAMissedPushAlthoughAnIdleClientHoldsTheLease` fails without it.

**Cost.** Such a push waits for at least one maintenance step, and for at most a minute of them (TQ6). A push to a lagging ref of several writers reads the other record back to
the ref's last common move, up to 8 MiB.

**If the server with the partial push is unreachable,** its entries cannot be searched. So a token now states how many refs its entry has
moved, and the entries that follow it on one server state that the number is unknown. A push that would move a lagging ref without that many
exits 6. For tokens of earlier releases it counts the known refs that share the token. That reads nothing more.
`TestPushWithoutTheServerThatHasAPushOfSeveralBranchesKeepsThemTogether` and the six cases of
`TestCloneThatHasFetchedOneBranchOfAPartialPushDoesNotSplitIt` failed before. `TestPushDuringAlternatingOutagesContinuesIfItSplitsNoPush` guards the other pushes.

The early commit beside a stalled server needs the same check: `TestPushDoesNotSplitAPushOnAStalledServer` failed without it.

**Cost.** During alternating outages, such a ref cannot be pushed alone. [XC2](bug-XC2-earlier-entry-hides-a-group.md) covers the entries of earlier releases.

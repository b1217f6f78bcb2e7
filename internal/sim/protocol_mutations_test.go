package sim

import (
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"
)

func TestChecksCatchEachMutation(t *testing.T) {
	const push, packs = "internal/transfer/push/", "internal/packstore/"
	runMutations(t, map[uint64][]mutation{
		firstDefaultSeed: {
			{"window: accept an entry behind its window", "^promise [123]: ",
				"internal/commitlog/record.go", "entry.End = entry.Start +", "entry.Base.Offset = max(entry.Base.Offset, entry.Start); " +
					"entry.End = entry.Start + 2*length + AnchorSize; contents.Accepted = append(contents.Accepted, entry); continue"},
			{"entry: omit the fsync", "^(promise 1|I4): ",
				"internal/replica/log.go", "func newAppend",
				"return transport.Request{Operation: transport.OperationAppend, Path: r.path, Data: r.appended, CreatesParent: true, IsUnsynced: len(r.appended) > 8}"},
			{"note: omit the fsync", "without a durable note",
				"internal/replica/feed.go", "func newNoteAppend", "note.Nonce = m.Random.GenerateID(); " +
					"return transport.Request{Operation: transport.OperationAppend, Path: m.GetFeedPath(feed), Data: note.Encode(), IsUnsynced: true}"},
			{"feed: ignore the notes after a cursor", "^promise 1: .* did not see",
				"internal/commitlog/note.go", "func ReadNotes", "return nil, true"},
			{"slice: omit the fsync", "^I3: ",
				packs + "write.go", "if s.Client.CanPipeline() {", "requests[0].IsUnsynced = true"},
			{"slice: trust an unacknowledged append", "^I[35]: ",
				"internal/transfer/upload/write.go", "if errors.Is(err, transport.ErrNoSpace) ||", "if validLength == address.Offset { return true, nil }"},
			{"slice: trust an acknowledged append without its checks", "^I[235]: ",
				packs + "write.go", "if len(replies) > len(checks)+1 {", "if len(replies) > 0 { return group.Wait() }"},
			{"rollback: truncate without a seal", "^I2: .* not durably sealed",
				packs + "rollback.go", "func RollBack", `if info, err := s.Client.Stat(ctx, s.GetPackPath(packID, DataSuffix)); err == nil {
				if length, err := s.findRollbackLength(ctx, packID, start, info.Size); err == nil && length < info.Size {
					return 0, s.Client.Truncate(ctx, s.GetPackPath(packID, DataSuffix), length) } }`},
			{"rollback: truncate the whole pack", "^I2: .* which an accepted move reaches",
				packs + "rollback.go", "func RollBack", `if s.Seal(ctx, packID) == nil { return 0, s.Client.Truncate(ctx, s.GetPackPath(packID, DataSuffix), 0) }`},
			{"push: move to a diverged head", "^promise 3: .* drops a commit",
				push + "refs.go", "func compareHead", "if move.Head != r.Commit && !backend.IsTag(r.Name) && move.Generation <= r.generation { return isBehind, nil }"},
			{"push: take a head in the record as saved", "^promise 1: ",
				push + "refs.go", "current.isRead, current.isDone = err == nil", "wasCompleted = true"},
			{"push: report one copy as saved", "^promise 1: .* is durable on 1",
				push + "result.go", "func getRefResult", "if len(p.outcomes[index].completed) > 0 { return backend.Saved, nil }"},
			{"push: report an unacknowledged entry as refused", "^promise 3: .* reported as refused",
				push + "result.go", "func getRefResult", "if refusal != nil { return backend.Refused, refusal }"},
			{"push: link to a slice without evidence", "^I[35]: ",
				push + "closure.go", "func copyClosures", "return nil"},
			{"push: create a tag on the second server alone", "^promise 3: .* which server0 lacks",
				push + "commit.go", "return isWithheld ||", "isWithheld = false"},
			{"upload: omit an object to which no reuse path leads", "^I5: ",
				"internal/reuse/finder.go", "if s.oldBytes >= minCandidateBytes {", `isReused = map[object.Hash]bool{}
				for hash, added := range s.candidates { isReused[hash] = added.isOld && added.isUnmatched }
				return nil, isReused, err`},
			{"upload: send a delta without its base", "^I5: ",
				"internal/transfer/upload/objects.go", "if len(replaced) > 0 {", `if delta := s.Local.Store.ReadDelta(hash); delta != nil {
				next.Data, next.Base = delta, pack.GetDeltaBase(delta)
				return s.send(ctx, next) }`},
			{"fetch: move a local ref without its trees", "^I6: ",
				"internal/objectcache/closures.go", "group.Go(func() error { return objectwalk.DownloadRemaining(", "continue"},
			{"catch-up: append moves without their slices", "^I[35]: ",
				"internal/catchup/copy.go", "func writeRun", "return nil"},
			{"catch-up: copy a diverged head", "^promise 3: .* drops a commit",
				"internal/catchup/catchup.go", "func containsMove", "return last.Generation >= other.Generation, false, nil"},
			{"catch-up: leave each head of a split on one server", "is split, and only one server has a ref",
				"internal/heal/replicate.go", "func settleDivergence", "return nil"},
			{"gc: delete without expiring the evidence", "^I[25]: ",
				"internal/heal/collect.go", "func raiseCollectionCount", "return nil"},
			{"date: ignore the latest time of a move", "^date: ",
				"internal/transfer/reflog/date.go", "func precedes", "return true"},
		},
		firstFailedSyncSeed: {
			{"slice: sync only the last handle", "^I[35]: ",
				packs + "write.go", "if s.Client.CanPipeline() {", "requests[0].SyncsEachHandle = false"},
			{"repair: heal a server before its remount", "^I4: .* no remount",
				"internal/heal/step.go", "func canReturn", "return isStale(m) && m.GetPeer() != nil && m.GetPeer().GetError() == nil"},
		},
		firstLossSeed: {
			{"fetch: do not push a lost head back", "^I6: .* has not pushed it back",
				"internal/tracking/recovery.go", "return fetched.IsCompared &&", "return false"},
			{"membership: use a stale member", "^(I9|promise 1): ",
				"internal/replica/membership.go", "func findStaleness", "if m.getMembership().StaleReasons == commitlog.StaleLoss { return nil }"},
			{"repair: return to service without the missed moves", "^I9: a repair ends without",
				"internal/heal/replicate.go", "func replicateAll", "return nil"},
			{"repair: return to service without the missing files", "^I5: ",
				"internal/heal/return_compare.go", "func completeFiles", "return nil, nil"},
			{"repair: ignore the heads that only a stale member has", "^I5: ",
				"internal/heal/return_prepare.go", "func prepareStale", "return nil, nil"},
		},
	})
}

// Too few schedules catch these mutations for a search of maxMutationSeed seeds to be reliable.
func TestDirectedTestsCatchTheirMutations(t *testing.T) {
	mutations := map[string]mutation{
		"TestSyncThatReportsAConflictHasCancelledItsOffer": {"sync: report a conflict without cancelling the offer", `get "private"`,
			"internal/branchsync/sync.go", "cancellation := s.remote.CancelOffers(", "return err"},
		"TestSavedCommitStaysOnItsBranchAfterADivergingPushToARestoredServer": {"repair: keep the diverged head of a stale member", "lacks the saved commit",
			"internal/heal/replicate.go", "if err := keep(ownMove); err != nil {", "return errors.Join(keep(ownMove), keep(otherMove))"},
	}
	executable := mustBuildMutant(t, slices.Collect(maps.Values(mutations)))
	for testName, m := range mutations {
		command := exec.Command(executable, "-test.run", "^"+testName+"$")
		command.Env = append(os.Environ(), mutationVariable+"="+m.name)
		if output, err := command.CombinedOutput(); err == nil || !regexp.MustCompile(m.expected).Match(output) {
			t.Errorf("%s ended with %v, expected a failure that matches %q:\n%s", testName, err, m.expected, output)
		}
	}
}

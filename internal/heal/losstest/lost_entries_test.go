package losstest

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestSyncAfterALostEntryIsSalvaged(t *testing.T) {
	servers := startRemote(t, 1)
	keys := []string{"first", "second", "third"}
	var ends []int64
	for _, key := range keys {
		lab := servers.CloneFrom()
		CommitKey(t, lab, key, "value")
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		ends = append(ends, getRecordSize(servers, 0, "heads/main"))
	}
	EditFile(servers.GetRecordPath(0, "heads/main"), func(data []byte) []byte {
		clear(data[ends[0]:ends[1]])
		return data
	})
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	reader := servers.CloneFrom()
	for _, key := range keys {
		ExpectValue(t, reader, "main", key, "value")
	}
}

func getRecordSize(r *Remote, index int, name string) int64 {
	return MustReturn(os.Stat(r.GetRecordPath(index, name))).Size()
}

// markEntries returns the function that zeroes what run appends to the record of the ref name on each server.
func markEntries(r *Remote, name string, run func()) (zeroEntries func()) {
	var starts, ends [2]int64
	for index := range r.URLs {
		starts[index] = getRecordSize(r, index, name)
	}
	run()
	for index := range r.URLs {
		ends[index] = getRecordSize(r, index, name)
	}
	return func() {
		for index := range r.URLs {
			EditFile(r.GetRecordPath(index, name), func(data []byte) []byte {
				clear(data[starts[index]:ends[index]])
				return data
			})
		}
	}
}

// createLostRace saves the key second after an entry for main that has lost a race on refusingCount servers. It returns the function
// that destroys the entry of the winner.
func createLostRace(t *testing.T, servers *Remote, refusingCount int) (lab *bkv.Repository, zeroWinner func()) {
	lab = servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	rival := servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), rival, "rival"))
	SaveNewCommit(t, rival, "refused")
	zeroWinner = markEntries(servers, "heads/main", func() { SaveNewCommit(t, lab, "first") })
	for index := range refusingCount {
		entries, refused := readEntries(servers, index, "heads/main"), readLastUpdate(servers, index, "heads/rival")
		refused.Name, refused.Moves[0].Sequence = "heads/main", readLastMove(servers, index, "heads/main").Sequence
		EditFile(servers.GetRecordPath(index, "heads/main"), func(data []byte) []byte {
			return append(data, MustReturn(commitlog.EncodeEntry(codec.ID{1}, entries[len(entries)-1].Base, refused.Encode()))...)
		})
	}
	CommitKey(t, lab, "second", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	return lab, zeroWinner
}

// readAfterLostRace repairs the servers of createLostRace, and reads the later saved key.
func readAfterLostRace(t *testing.T, serverCount, refusingCount int) error {
	ctx, servers := t.Context(), startRemote(t, serverCount)
	_, zeroWinner := createLostRace(t, servers, refusingCount)
	zeroWinner()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	for index := range serverCount {
		if health := servers.GetHealth(index); health != bkv.ServerHealthy {
			t.Errorf("server %d is %s", index, health)
		}
	}
	_, err := servers.CloneFrom().Get(ctx, "main", "second")
	return err
}

func TestRefusedPushDoesNotGetTheBranchIfItsRivalsEntryIsLost(t *testing.T) {
	for name, counts := range map[string][2]int{"single server": {1, 1}, "one of a pair": {2, 1}, "both of a pair": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			if err := readAfterLostRace(t, counts[0], counts[1]); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRefusedPushDoesNotGetTheBranchIfTheLastSavedHeadIsIncomplete(t *testing.T) {
	for name, acceptsLoss := range map[string]bool{"second repair": false, "accepted loss": true} {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
			lab, zeroWinner := createLostRace(t, servers, 1)
			pushVersions(t, lab, "lost")
			corruptVersion(servers, "lost", 0, 1)
			zeroWinner()
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt)
			if acceptsLoss {
				lab = createEmptyClone(servers)
			}
			expectRepair(t, lab, bkv.RepairOptions{AcceptLoss: acceptsLoss}, nil)
			for _, url := range servers.URLs {
				ExpectValue(t, servers.CloneFrom(url), "main", "second", "value")
			}
		})
	}
}

func TestRefusedPushThatWasMergedGetsNoRecoveredBranch(t *testing.T) {
	servers := startRemote(t, 1)
	lab, zeroWinner := createLostRace(t, servers, 1)
	MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
	MustReturn(lab.Merge(t.Context(), []string{"origin/rival"}, bkv.MergeOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	zeroWinner()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	if heads := listRecoveredHeads(servers); len(heads) > 0 {
		t.Errorf("the recovered branches have the heads %v, expected none", heads)
	}
}

func TestRefusedPushDoesNotGetTheBranchIfTheWinnerIsIncomplete(t *testing.T) {
	servers := startRemote(t, 2)
	lab, zeroWinner := createLostRace(t, servers, 1)
	winner := MustReturn(object.ReadCommit(t.Context(), GetStore(lab), MustReturn(lab.Resolve(t.Context(), "main~1"))))
	corruptObject(servers, winner.Tree, 0, 1)
	zeroWinner()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	_, err := servers.CloneFrom().Get(t.Context(), "main", "second")
	MustSucceed(err)
}

func TestRefusedPushDoesNotGetTheBranchAfterAnEarlierRepair(t *testing.T) {
	servers := startRemote(t, 1)
	lab, zeroWinner := createLostRace(t, servers, 1)
	servers.EditFiles(0, "format", func([]byte) []byte { return nil })
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	zeroWinner()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	_, err := servers.CloneFrom().Get(t.Context(), "main", "second")
	MustSucceed(err)
}

func TestSecondRepairDoesNotReplaceASavedHeadByAnOlderPartialPush(t *testing.T) {
	servers := newRemote(t, 2)
	cloneWithout := func(index int) *bkv.Repository {
		clone := servers.CloneFrom()
		return reopenClone(servers.WithRequestErrors(index, func(transport.Request) error { return transport.ErrRejected }), clone)
	}
	SaveNewCommit(t, servers.CloneFrom(), "base")
	partial, lab, operator := cloneWithout(1), cloneWithout(0), servers.CloneFrom()
	zeroEntries := markEntries(servers, "heads/main", func() { PushPartially(t, partial, "first") })
	PushPartially(t, partial, "second")
	PushPartially(t, partial, "third")
	zeroEntries()
	PushPartially(t, lab, "saved")
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	lab = reopenClone(servers, lab)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{})) // The servers have diverged.
	saved := MustReturn(lab.Resolve(t.Context(), "main"))
	other := servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), other, "other"))
	SaveNewCommit(t, other, "earlier")
	zeroEntries = markEntries(servers, "heads/other", func() { SaveNewCommit(t, other, "lost") })
	SaveNewCommit(t, other, "later")
	zeroEntries()

	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt) // The entry of "later" has lost its base.
	for index := range servers.URLs {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": saved})
	}
}

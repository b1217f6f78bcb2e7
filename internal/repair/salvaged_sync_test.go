package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncAfterALostEntryIsSalvaged(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	keys := []string{"first", "second", "third"}
	var ends []int64
	for _, key := range keys {
		lab := servers.CloneFrom()
		CommitKey(t, lab, key, "value")
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		_, summary := servers.ReplayRecord(0)
		ends = append(ends, summary.Position.Offset)
	}
	servers.EditFiles(0, "lengths", func(data []byte) []byte {
		clear(data[ends[0]:ends[1]])
		return data
	})
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	reader := servers.CloneFrom()
	for _, key := range keys {
		ExpectValue(t, reader, "main", key, "value")
	}
}

// readAfterLostRace destroys the entry that has won a race, repairs the servers, and reads a later saved key.
func readAfterLostRace(t *testing.T, serverCount int) error {
	ctx, servers := t.Context(), StartWithSmallPacks(t, serverCount)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	rival := servers.CloneFrom()
	MustSucceed(SwitchTo(ctx, rival, "rival"))
	SaveNewCommit(t, rival, "refused")
	tables, before := servers.ReplayRecord(0)
	_, lastBefore := servers.ReplayRecord(serverCount - 1)
	SaveNewCommit(t, lab, "first")
	_, lastAfter := servers.ReplayRecord(serverCount - 1)
	_, after := servers.ReplayRecord(0)
	refused := tables.Refs["heads/rival"]
	update := lengthlog.Update{Name: "heads/main", Expected: tables.Refs["heads/main"].Token, Head: refused.Head, Slice: refused.Slice}
	entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{1}, Epoch: after.Position.Epoch, Updates: []lengthlog.Update{update}}
	servers.EditFiles(0, "lengths", func(data []byte) []byte { return append(data, MustReturn(entry.Encode())...) })
	CommitKey(t, lab, "second", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.EditFiles(0, "lengths", func(data []byte) []byte {
		clear(data[before.Position.Offset:after.Position.Offset])
		return data
	})
	servers.EditFiles(serverCount-1, "lengths", func(data []byte) []byte {
		clear(data[lastBefore.Position.Offset:lastAfter.Position.Offset])
		return data
	})
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	_, err := servers.CloneFrom().Get(ctx, "main", "second")
	return err
}

func TestKnownIssueRefusedPushGetsTheBranchIfItsRivalsEntryIsLost(t *testing.T) {
	for name, serverCount := range map[string]int{"single server": 1, "pair": 2} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, "XS5", `key "second" not found`, readAfterLostRace(t, serverCount))
		})
	}
}

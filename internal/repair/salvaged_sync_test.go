package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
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

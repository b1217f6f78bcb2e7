package losstest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
)

func TestArchiveCloneRebuildsEmptiedServersRepeatedly(t *testing.T) {
	servers := startRemote(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	tagged := MustReturn(lab.CreateTag(ctx, "v1", "main")).Commit
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	archive := servers.CloneFrom()
	for round := range 2 {
		servers.ReplaceDisk(0, "")
		servers.ReplaceDisk(1, "")
		expectRepair(t, archive, bkv.RepairOptions{}, nil)
		for index := range servers.Roots {
			if head := servers.ReadHeads(index)["tags/v1"]; head != tagged {
				t.Errorf("rebuild %d: server %d has v1 at %s, expected %s", round, index, head, tagged)
			}
		}
		CommitRandomValues(t, lab, fmt.Sprint("round", round), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
}

func TestMaintenanceRestoresAMissingFormatFile(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.PushHistory("lab")
	MustSucceed(os.Remove(filepath.Join(servers.Roots[1], "format")))
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
}

func TestRepairKeepsAnUploadThatBeginsDuringALongScrub(t *testing.T) {
	servers := startRemote(t, 1)
	servers.PushHistory("lab")
	address := slice.Address{Pack: codec.ID{1}}
	packPath := getPackPath(servers, 0, address, packstore.DataSuffix)
	var isRepairing atomic.Bool
	beginUpload := func(path string) error {
		if isRepairing.Load() && strings.HasSuffix(path, ".data") {
			MustSucceed(os.MkdirAll(filepath.Dir(packPath), 0o755))
			MustSucceed(os.WriteFile(getStorePath(servers, 0, packstore.Store{}.GetLockPath(address.Pack)), nil, 0o666))
			MustSucceed(os.WriteFile(packPath, []byte("uncommitted"), 0o666))
		}
		return nil
	}
	operator := servers.WithReadHook(0, beginUpload).CloneFrom()
	isRepairing.Store(true)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	if data, err := os.ReadFile(packPath); len(data) == 0 {
		t.Errorf("the repair has rolled back an upload that had just made progress: %v", err)
	}
}

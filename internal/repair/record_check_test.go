package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// forgeCheckpoint gives a server a checkpoint with valid digests, in which every pack has half of its lengths.
func forgeCheckpoint(r *Remote, index int) {
	tables, summary := r.ReplayRecord(index)
	for id, pack := range tables.Packs {
		pack.Lengths = lengthlog.Lengths{Data: pack.Data / 2, Index: pack.Index / 2}
		tables.Packs[id] = pack
	}
	rootPath := filepath.Join(r.Roots[index], "buckets", "checkpoint")
	serverID := MustReturn(lengthlog.DecodeCheckpoint(MustReturn(os.ReadFile(rootPath)))).Server
	file, rootLength := lengthlog.EncodeCheckpoint(serverID, summary, tables)
	position := summary.Position
	MustSucceed(os.WriteFile(fmt.Sprintf("%s-%06d-%015d-%x", rootPath, position.Epoch, position.Offset, position.Hash), file, 0o644))
	MustSucceed(os.WriteFile(rootPath, file[:rootLength], 0o644))
}

func TestForgedCheckpointIsReportedAndCausesNoTruncation(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	operator := servers.CloneLazily()
	MustReturn(operator.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	sizes, expiredTime := map[string]int64{}, time.Now().Add(-time.Hour)
	for index := range servers.Roots {
		forgeCheckpoint(servers, index)
		for _, path := range servers.GlobFiles(index, "packs/*") {
			MustSucceed(os.Chtimes(path, expiredTime, expiredTime))
			sizes[path] = MustReturn(os.Stat(path)).Size()
		}
	}

	if _, err := operator.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("verify = %v, expected ErrCorrupt", err)
	}
	MustReturn(operator.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	for path, expectedSize := range sizes {
		if size := MustReturn(os.Stat(path)).Size(); size != expectedSize {
			t.Fatalf("%s has %d bytes, expected %d", path, size, expectedSize)
		}
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestArchiveCloneRebuildsEmptiedServersRepeatedly(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	tagged := MustReturn(lab.CreateTag(ctx, "v1", "main")).Commit
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	archive := servers.CloneFrom()
	for round := range 2 {
		servers.ReplaceDisk(0, "")
		servers.ReplaceDisk(1, "")
		ExpectRepair(t, archive, bkv.RepairOptions{}, nil)
		for index := range servers.Roots {
			tables, summary := servers.ReplayRecord(index)
			if head := tables.Refs["tags/v1"].Head; head != tagged {
				t.Errorf("rebuild %d: server %d has v1 at %s, expected %s", round, index, head, tagged)
			}
			if epoch := summary.Position.Epoch; epoch != int64(2+round) {
				t.Errorf("rebuild %d: server %d is in epoch %d, expected %d", round, index, epoch, 2+round)
			}
		}
		CommitRandomValues(t, lab, fmt.Sprint("round", round), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
}

func TestMaintenanceRestoresAMissingFormatFile(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	MustSucceed(os.Remove(filepath.Join(servers.Roots[1], "format")))
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
}

func TestRepairKeepsAnUploadThatBeginsDuringALongScrub(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	servers.PushHistory("lab")
	packPath := filepath.Join(servers.Roots[0], "packs", "0101010101010101.data")
	var isRepairing atomic.Bool
	beginUpload := func(path string) error {
		if isRepairing.Load() && strings.HasSuffix(path, ".data") {
			scrubStart := time.Now().Add(-5 * time.Minute)
			MustSucceed(os.Chtimes(filepath.Join(servers.Roots[0], "lengths"), scrubStart, scrubStart))
			MustSucceed(os.WriteFile(packPath, []byte("uncommitted"), 0o666))
		}
		return nil
	}
	operator := servers.WithReadHook(0, beginUpload).CloneFrom()
	isRepairing.Store(true)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	if _, err := os.Stat(packPath); err != nil {
		t.Errorf("the repair has rolled back an upload that had just made progress: %v", err)
	}
}

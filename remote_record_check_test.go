package bkv

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// forgeCheckpoint gives a server a checkpoint with valid digests, in which every pack has half of its lengths.
func (r *testRemote) forgeCheckpoint(index int) {
	tables, summary := r.replayRecord(index)
	for id, pack := range tables.Packs {
		pack.Lengths = lengthlog.Lengths{Data: pack.Data / 2, Index: pack.Index / 2}
		tables.Packs[id] = pack
	}
	rootPath := filepath.Join(r.roots[index], "buckets", "checkpoint")
	serverID := mustReturn(lengthlog.DecodeCheckpoint(mustReturn(os.ReadFile(rootPath)))).Server
	file, rootLength := lengthlog.EncodeCheckpoint(serverID, summary, tables)
	position := summary.Position
	mustSucceed(os.WriteFile(fmt.Sprintf("%s-%06d-%015d-%x", rootPath, position.Epoch, position.Offset, position.Hash), file, 0o644))
	mustSucceed(os.WriteFile(rootPath, file[:rootLength], 0o644))
}

func TestForgedCheckpointIsReportedAndCausesNoTruncation(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	operator := servers.cloneLazily()
	mustReturn(operator.Maintain(ctx, ""))
	sizes, expiredTime := map[string]int64{}, time.Now().Add(-time.Hour)
	for index := range servers.roots {
		servers.forgeCheckpoint(index)
		for _, path := range servers.globFiles(index, "packs/*") {
			mustSucceed(os.Chtimes(path, expiredTime, expiredTime))
			sizes[path] = mustReturn(os.Stat(path)).Size()
		}
	}

	if _, err := operator.VerifyRemote(ctx, "", VerifyRemoteOptions{}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("verify = %v, expected ErrCorrupt", err)
	}
	mustReturn(operator.Maintain(ctx, ""))
	for path, expectedSize := range sizes {
		if size := mustReturn(os.Stat(path)).Size(); size != expectedSize {
			t.Fatalf("%s has %d bytes, expected %d", path, size, expectedSize)
		}
	}
	expectRepair(t, operator, RepairOptions{}, nil)
	servers.expectIntact(lab)
}

func TestArchiveCloneRebuildsEmptiedServersRepeatedly(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	tagged := mustReturn(lab.CreateTag(ctx, "v1", "main")).Commit
	mustReturn(lab.Push(ctx, PushOptions{Tags: true}))
	archive := servers.cloneFrom()
	for round := range 2 {
		servers.replaceDisk(0, "")
		servers.replaceDisk(1, "")
		expectRepair(t, archive, RepairOptions{}, nil)
		for index := range servers.roots {
			tables, summary := servers.replayRecord(index)
			if head := tables.Refs["tags/v1"].Head; head != tagged {
				t.Errorf("rebuild %d: server %d has v1 at %s, expected %s", round, index, head, tagged)
			}
			if epoch := summary.Position.Epoch; epoch != int64(2+round) {
				t.Errorf("rebuild %d: server %d is in epoch %d, expected %d", round, index, epoch, 2+round)
			}
		}
		commitRandomValues(t, lab, fmt.Sprint("round", round), 1, 10)
		expectPush(t, lab, PushSaved, nil)
	}
}

func TestMaintenanceRestoresAMissingFormatFile(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	mustSucceed(os.Remove(filepath.Join(servers.roots[1], "format")))
	servers.runMaintenanceStep()
	servers.expectIntact(lab)
}

// readObserver calls onRead before each read.
type readObserver struct {
	transport.Transport
	onRead func(path string)
}

func (o readObserver) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	o.onRead(path)
	return o.Transport.Read(ctx, path, offset, length)
}

func TestRepairKeepsAnUploadThatBeginsDuringALongScrub(t *testing.T) {
	servers := startRepairRemote(t, 1)
	servers.pushHistory("lab")
	packPath := filepath.Join(servers.roots[0], "packs", "0101010101010101.data")
	var isRepairing atomic.Bool
	beginUpload := func(path string) {
		if isRepairing.Load() && strings.HasSuffix(path, ".data") {
			scrubStart := time.Now().Add(-5 * time.Minute)
			mustSucceed(os.Chtimes(filepath.Join(servers.roots[0], "lengths"), scrubStart, scrubStart))
			mustSucceed(os.WriteFile(packPath, []byte("uncommitted"), 0o666))
		}
	}
	operator := servers.withTransport(0, func(server transport.Transport) transport.Transport {
		return readObserver{server, beginUpload}
	}).cloneFrom()
	isRepairing.Store(true)
	expectRepair(t, operator, RepairOptions{}, nil)
	if _, err := os.Stat(packPath); err != nil {
		t.Errorf("the repair has rolled back an upload that had just made progress: %v", err)
	}
}

package repair_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestRepairRestoresAnObjectOfALargeUploadAfterItsLossWasAccepted(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	operator := servers.CloneFrom()
	CommitRandomValues(t, author, "import", 2000, 8)
	CommitRandomValues(t, author, "second", 2, 3000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["second/1"])
	SaveNewCommit(t, author, "third")
	MustSucceed(os.Remove(filepath.Join(servers.Roots[0], "format"))) // the next repair sets the stale flag
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	if len(servers.GlobFiles(0, "buckets/cursors/closure-*")) == 0 {
		t.Fatal("no upload was checked in segments")
	}

	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

// checkInterrupter counts the writes of closure cursors, and rejects every fourth.
type checkInterrupter struct {
	transport.Transport
	writeCount *atomic.Int64
}

func (i checkInterrupter) Replace(ctx context.Context, path string, data []byte) error {
	if strings.Contains(path, "cursors/closure-") && i.writeCount.Add(1)%4 == 0 {
		return transport.ErrRejected
	}
	return i.Transport.Replace(ctx, path, data)
}

func TestClosureCheckOfALargeUploadIsResumedAndNotRepeated(t *testing.T) {
	const maxStepCount = 30
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "import", 5000, 8)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	var writeCount atomic.Int64
	operator := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return checkInterrupter{server, &writeCount}
	}).CloneLazily()
	healFirstServer := func() {
		for range maxStepCount {
			if err := RunMaintenanceStep(t.Context(), operator); err != nil && !errors.Is(err, transport.ErrRejected) {
				t.Fatalf("maintenance step: %v", err)
			}
			if servers.GetHealth(0) == bkv.ServerHealthy {
				return
			}
		}
		t.Fatalf("the first server has not healed after %d steps", maxStepCount)
	}

	for _, loss := range []string{"format", "disk"} {
		if loss == "format" {
			servers.EditFiles(0, "format", ZeroMiddle)
		} else {
			servers.ReplaceDisk(0, "")
			ExpectRepair(t, operator, bkv.RepairOptions{Start: true}, nil)
		}
		healFirstServer()
		if count := writeCount.Swap(0); count < 8 {
			t.Errorf("after the loss of the %s, the check had %d segments, expected at least 8", loss, count)
		}

		MustSucceed(SwitchTo(t.Context(), lab, loss, "main"))
		servers.Servers[0].Close()
		CommitRandomValues(t, lab, loss, 1, 8)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		servers.RestartServer(0)
		healFirstServer()
		if count := writeCount.Load(); count > 0 {
			t.Errorf("after the loss of the %s, the copy of one key has checked %d segments of its ancestor", loss, count)
		}
		servers.ExpectIntact(lab)
	}
}

package repair_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// appendOnlyTransport is a server after `chattr +a lengths packs packs/*; chattr +i format`.
type appendOnlyTransport struct{ transport.Transport }

func checkUnprotected(path string) error {
	if path == "lengths" || path == "format" || strings.HasPrefix(path, "packs/") {
		return failure.Errorf(transport.ErrRejected, "%s: %w", path, fs.ErrPermission)
	}
	return nil
}

func (a appendOnlyTransport) Truncate(ctx context.Context, path string, size int64) error {
	if err := checkUnprotected(path); err != nil {
		return err
	}
	return a.Transport.Truncate(ctx, path, size)
}

func (a appendOnlyTransport) Delete(ctx context.Context, path string) error {
	if err := checkUnprotected(path); err != nil {
		return err
	}
	return a.Transport.Delete(ctx, path)
}

func (a appendOnlyTransport) Replace(ctx context.Context, path string, data []byte) error {
	if err := checkUnprotected(path); err != nil {
		return err
	}
	return a.Transport.Replace(ctx, path, data)
}

func startAppendOnlyPair(t *testing.T) *Remote {
	protect := func(server transport.Transport) transport.Transport { return appendOnlyTransport{server} }
	servers := startStrictRemote(t, 2)
	return servers.WithTransport(0, protect).WithTransport(1, protect)
}

func TestAppendOnlyPairReplicatesAfterAnAbandonedPush(t *testing.T) {
	servers := startAppendOnlyPair(t)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "saved")
	for index := range servers.Servers {
		servers.EditFiles(index, "packs/*.data", func(data []byte) []byte { return append(data, "uncommitted"...) })
		servers.Servers[index].ClockOffset.Store(int64(24 * time.Hour))
	}
	other := servers.CloneFrom()
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, other, "partial")
	servers.Servers[1].IsDown.Store(false)

	MustReturn(servers.CloneLazily().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	servers.ExpectIntact(other)
	for index := range servers.Servers {
		if markers := servers.GlobFiles(index, "packs/*.retained"); len(markers) != 1 {
			t.Errorf("server %d has the markers %v, expected one that ends the attempts to truncate", index, markers)
		}
	}
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	SaveNewCommit(t, lab, "later")
	servers.ExpectIntact(lab)
}

func TestAppendOnlyPairHealsALossOfData(t *testing.T) {
	for name, loseData := range map[string]func(servers *Remote, backup string){
		"restore":     func(servers *Remote, backup string) { servers.ReplaceDisk(1, backup) },
		"short packs": func(servers *Remote, _ string) { servers.HalveDataFiles(1) },
		"bit rot":     func(servers *Remote, _ string) { servers.EditFiles(1, "packs/*.data", ZeroMiddle) },
		"markers": func(servers *Remote, backup string) {
			servers.ReplaceDisk(1, backup)
			for _, marker := range []string{"restored", "unrepaired-loss"} {
				MustSucceed(os.Mkdir(filepath.Join(servers.Roots[1], "packs", marker), 0o700))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			servers := startAppendOnlyPair(t)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			backup := servers.BackUp(1)
			SaveNewCommit(t, lab, "second")
			loseData(servers, backup)
			ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			SaveNewCommit(t, lab, "third")
			servers.ExpectOnEachServer(lab, "main")
		})
	}
}

package recovery_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// startAppendOnlyPair returns a pair whose records and packs have the attribute of `chattr +a` from their creation on, as in
// docs/backups.md. rejectedCount counts the truncates that this has prevented.
func startAppendOnlyPair(t *testing.T) (_ *Remote, rejectedCount *atomic.Int64) {
	servers, rejectedCount := startRemote(t, 2), &atomic.Int64{}
	isProtected := regexp.MustCompile(`^format$|/(state|absent|marks)$|/(heads|tags|feeds)/|/packs/[^/]+/[^./][^/]*\.[^/]+$`).MatchString
	for index, root := range servers.Roots {
		servers = withWriteHook(servers, index, func(operation, path string, write func() error) error {
			if _, err := os.Stat(filepath.Join(root, path)); err != nil || operation == "append" || !isProtected(path) {
				return write()
			} else if operation == "truncate" {
				rejectedCount.Add(1)
			}
			return failure.Errorf(transport.ErrRejected, "%s: %w", path, fs.ErrPermission)
		})
	}
	return servers, rejectedCount
}

func TestAppendOnlyPairReplicatesAfterAnAbandonedPush(t *testing.T) {
	servers, rejectedCount := startAppendOnlyPair(t)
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
	runScrub(servers)
	if count := rejectedCount.Load(); count != 2 {
		t.Errorf("maintenance has attempted %d truncates, expected one on each server", count)
	}
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	SaveNewCommit(t, lab, "later")
	servers.ExpectIntact(lab)
}

func TestAppendOnlyPairHealsALossOfData(t *testing.T) {
	t.Parallel()
	for name, loseData := range map[string]func(servers *Remote, backup string){
		"restore":     func(servers *Remote, backup string) { servers.ReplaceDisk(1, backup) },
		"short packs": func(servers *Remote, _ string) { servers.HalveDataFiles(1) },
		"bit rot":     func(servers *Remote, _ string) { servers.EditFiles(1, "packs/*.data", ZeroMiddle) },
		"renamed":     func(servers *Remote, backup string) { restoreDisk(servers, 1, backup) },
	} {
		t.Run(name, func(t *testing.T) {
			servers, _ := startAppendOnlyPair(t)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			backup := servers.BackUp(1)
			SaveNewCommit(t, lab, "second")
			loseData(servers, backup)
			expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			SaveNewCommit(t, lab, "third")
			servers.ExpectOnEachServer(lab, "main")
		})
	}
}

func TestAppendOnlyPairIsMaintainedAfterAnIncompleteRollback(t *testing.T) {
	servers, _ := startAppendOnlyPair(t)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "saved")
	// The owner of an interrupted append has sealed its pack. Its truncate was rejected, so the lock has stayed.
	for _, path := range servers.GlobFiles(0, "packs/*.data") {
		EditFile(path, func(data []byte) []byte { return append(data, "uncommitted"...) })
		MustSucceed(os.WriteFile(strings.TrimSuffix(path, packstore.DataSuffix)+packstore.SealSuffix, nil, 0o600))
	}
	servers.Servers[0].ClockOffset.Store(int64(time.Hour))
	const lockPattern = "store-*/" + packstore.LockDirectory + "/*"
	if len(servers.GlobFiles(0, lockPattern)) == 0 {
		t.Fatal("the pack has no lock")
	}

	MustReturn(servers.CloneLazily().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	if locks := servers.GlobFiles(0, lockPattern); len(locks) > 0 {
		t.Errorf("maintenance has left the locks %v, expected none", locks)
	}
	servers.ExpectIntact(lab)
}

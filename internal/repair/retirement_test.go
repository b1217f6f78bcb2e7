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
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMaintenanceWithATestCopyDoesNotRetireTheRealServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, tester := servers.CloneFrom(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	testCopy := servers.BackUp(0)
	MustSucceed(tester.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopy, t.TempDir()))
	ExpectRepair(t, tester, bkv.RepairOptions{}, nil)
	MustSucceed(tester.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopy, servers.URLs[1]))
	_, _ = tester.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it takes the real server for a retired one

	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	SaveNewCommit(t, lab, "second")
}

func TestRepairOfTheOriginalServerSupersedesAnInterruptedAdmission(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, operator, replacement := servers.CloneFrom(), servers.CloneFrom(), t.TempDir()
	SaveNewCommit(t, lab, "first")
	WrapTransport(&GetOptions(operator).Remote, replacement, func(server transport.Transport) transport.Transport {
		return fullDiskTransport{server}
	})
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
	if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Start: true}); !errors.Is(err, transport.ErrNoSpace) {
		t.Fatalf("repair = %v, expected ErrNoSpace", err)
	}
	if markers := servers.GlobFiles(0, "packs/epochs/*"); len(markers) != 1 {
		t.Fatalf("the first server has the markers %v, expected one admission", markers)
	}

	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "second")
	SaveNewCommit(t, servers.CloneFrom(), "third")
}

func TestInterruptedAdmissionOfAnEmptyDiskDoesNotRetireTheOtherServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.ReplaceDisk(1, "")
	// A repair was killed after its first write. A new clone cannot know the index of that disk.
	MustSucceed(os.MkdirAll(filepath.Join(servers.Roots[1], "packs", "epochs", "1-2-58f07fab596afee6-9851c446a03cf231"), 0o755))
	servers.Options.Remote.AllowPartial = true
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Start: true}, nil)
	if health := servers.GetHealth(0); health != bkv.ServerHealthy {
		t.Errorf("the health of the intact server is %s, expected %s", health, bkv.ServerHealthy)
	}
}

// fullDiskTransport rejects the appends to the length record.
type fullDiskTransport struct{ transport.Transport }

func (f fullDiskTransport) Append(ctx context.Context, path string, data []byte) error {
	if path == remote.LengthsPath {
		return transport.ErrNoSpace
	}
	return f.Transport.Append(ctx, path, data)
}

// delayedMarkerTransport stores the path of an epoch marker of the second server, and fails that request.
type delayedMarkerTransport struct {
	transport.Transport
	path *atomic.Pointer[string]
}

func (d delayedMarkerTransport) Mkdir(ctx context.Context, path string) error {
	if strings.HasPrefix(path, "packs/epochs/1-") {
		d.path.Store(&path)
		return transport.ErrRejected
	}
	return d.Transport.Mkdir(ctx, path)
}

func TestKnownIssueLateAdmissionReturnsTheReplacedServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	operator, missed := servers.CloneFrom(), servers.CloneFrom()
	SaveNewCommit(t, missed, "first")
	MustReturn(operator.Sync(t.Context(), bkv.SyncOptions{}))
	servers.EditFiles(1, remote.LengthsPath, func([]byte) []byte { return nil })
	var markerPath atomic.Pointer[string]
	options := &GetOptions(missed).Remote
	original := *options
	WrapTransport(options, servers.URLs[0], func(server transport.Transport) transport.Transport {
		return delayedMarkerTransport{server, &markerPath}
	})
	if _, err := missed.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); markerPath.Load() == nil {
		t.Fatalf("maintenance = %v, expected it to begin an admission", err)
	}
	*options = original

	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], t.TempDir()))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustSucceed(os.Mkdir(filepath.Join(servers.Roots[0], *markerPath.Load()), 0o755))
	_, _ = missed.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it should report the retired server
	CommitKey(t, missed, "second", "value")
	var failure error
	if _, err := missed.Push(t.Context(), bkv.PushOptions{}); err == nil {
		failure = errors.New("a push is saved on the replaced server")
	}
	knownissue.ExpectFailure(t, "WR3", "saved on the replaced server", failure)
}

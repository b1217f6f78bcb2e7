package repair_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cuvela/bkv"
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

// fullDiskTransport rejects the appends to the length record.
type fullDiskTransport struct{ transport.Transport }

func (f fullDiskTransport) Append(ctx context.Context, path string, data []byte) error {
	if path == remote.LengthsPath {
		return transport.ErrNoSpace
	}
	return f.Transport.Append(ctx, path, data)
}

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

func TestRetiredServerStaysOutOfServiceAfterTheOtherLosesTheAdmission(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	missed, _ := replaceSecondServer(servers, lab)
	expectRetired(t, missed, lab)

	servers.ReplaceDisk(0, backup)
	unaware := createEmptyClone(servers)
	for range 2 {
		_, _ = unaware.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it reports the retired server
	}
	CommitKey(t, missed, "second", "value")
	if _, err := missed.Push(t.Context(), bkv.PushOptions{}); err == nil {
		t.Fatal("a push is saved on the retired server")
	}
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "after")
}

func TestPushFlagsARetiredServerThatAnEarlierReleaseHasHealedWithoutTheAdmission(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	missed, _ := replaceSecondServer(servers, lab)
	expectRetired(t, missed, lab)
	if !isEarlierHealingBlocked(servers.Roots[1]) {
		t.Error("an earlier release can heal the other server from the retired one")
	}

	servers.ReplaceDisk(0, backup)
	repairAsEarlierRelease(servers, createEmptyClone(servers))
	unaware := servers.CloneLazily()
	PushPartially(t, unaware, "after")
}

func TestServerThatIsAdmittedAgainStaysInServiceAfterTheOtherLosesTheAdmissions(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	missed, _ := replaceSecondServer(servers, lab)
	expectRetired(t, missed, lab)
	ExpectRepair(t, missed, bkv.RepairOptions{}, nil)

	servers.ReplaceDisk(0, backup)
	for _, report := range ExpectRepair(t, missed, bkv.RepairOptions{}, nil).Servers {
		if report.URL == servers.URLs[1] && report.Loss != "" {
			t.Errorf("the intact server is reported as lost: %s", report.Loss)
		}
	}
	SaveNewCommit(t, missed, "after")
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

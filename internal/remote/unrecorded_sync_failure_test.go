package remote_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// runAfterUnrecordedSyncFailure calls check after a push of lab whose link to the last server fails right after a failed fsync.
func runAfterUnrecordedSyncFailure(
	t *testing.T, check func(t *testing.T, servers *Remote, lab, operator *bkv.Repository, fault *syncFault),
	beforeFailure ...func(t *testing.T, servers *Remote, lab *bkv.Repository),
) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				servers := NewLocal(t, serverCount)
				servers.Options.Remote.AllowPartial = false
				var isDown atomic.Bool
				lab, fault := cloneWithSyncFault(t, servers.WithRequestErrors(serverCount-1, func(transport.Request) error {
					if isDown.Load() {
						return transport.ErrNoConnection
					}
					return nil
				}))
				operator := servers.CloneFrom()
				for _, prepare := range beforeFailure {
					prepare(t, servers, lab)
				}
				fault.onFailure = func() error {
					isDown.Store(true)
					return transport.ErrSyncFailed
				}
				fault.remainingCount.Store(1)
				if err := appendingCommands["push"](t, lab); err == nil {
					t.Fatal("the push has succeeded despite the failed fsync")
				}
				isDown.Store(false)
				check(t, servers, lab, operator, fault)
			})
		})
	}
}

func TestCloneRecordsAFailedSyncOnceItsLinkReturns(t *testing.T) {
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, servers *Remote, lab, operator *bkv.Repository, fault *syncFault) {
		if _, err := lab.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("VerifyRemote = %v, expected ErrCorrupt", err)
		}
		if _, err := os.Stat(filepath.Join(servers.Roots[len(servers.Roots)-1], string(remote.SyncFailureMarker))); err == nil {
			t.Error("VerifyRemote has written to the server")
		}
		MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // healing implies no remount
		for _, repository := range []*bkv.Repository{lab, operator} {
			if _, err := repository.Sync(t.Context(), bkv.SyncOptions{}); err == nil {
				t.Error("a sync has succeeded without a repair")
			}
		}
		fault.evictPages()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, lab, "last")
		servers.ExpectIntact(lab)
	})
}

func TestRepairSupersedesAnUnrecordedSyncFailure(t *testing.T) {
	for _, course := range []string{"same clone", "other clone", "other clone after healing"} {
		t.Run(course, func(t *testing.T) {
			runAfterUnrecordedSyncFailure(t, func(t *testing.T, servers *Remote, lab, operator *bkv.Repository, fault *syncFault) {
				switch course {
				case "same clone":
					operator = lab
				case "other clone after healing":
					MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				}
				fault.evictPages()
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				SaveNewCommit(t, lab, "last")
				servers.ExpectIntact(lab)
			})
		})
	}
}

// pushAfterRepairWithoutMarkers returns the error of a push of lab after a repair like that of release 0.3.
func pushAfterRepairWithoutMarkers(t *testing.T, servers *Remote, lab, operator *bkv.Repository, fault *syncFault) error {
	fault.evictPages()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	for _, root := range servers.Roots {
		MustSucceed(os.RemoveAll(filepath.Join(root, "packs", "epochs")))
	}
	_, err := lab.Push(t.Context(), bkv.PushOptions{})
	return err
}

func TestKnownIssueEarlierRepairOfAPairDoesNotSupersedeASyncFailure(t *testing.T) {
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, servers *Remote, lab, operator *bkv.Repository, fault *syncFault) {
		if err := pushAfterRepairWithoutMarkers(t, servers, lab, operator, fault); len(servers.Roots) == 2 {
			knownissue.ExpectFailure(t, "YP3", "has lost data", err)
		} else if err != nil {
			t.Error(err)
		}
	})
}

func TestRestoreThatRepeatsAnEpochSupersedesAnUnrecordedSyncFailure(t *testing.T) {
	var restoreBackups func(indexes ...int)
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, servers *Remote, lab, _ *bkv.Repository, _ *syncFault) {
		restoreBackups()
		ExpectRepair(t, servers.CloneFrom(), bkv.RepairOptions{}, nil)
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
			t.Error(err)
		}
	}, func(t *testing.T, servers *Remote, lab *bkv.Repository) {
		restoreBackups = servers.TakeBackups()
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, lab, "repaired")
	})
}

func TestLateEpochMarkerDoesNotSupersedeAnUnrecordedSyncFailure(t *testing.T) {
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, _ *Remote, lab, _ *bkv.Repository, _ *syncFault) {
		_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it must not heal the server
		if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
			t.Error("a push has succeeded without a repair")
		}
	}, func(t *testing.T, servers *Remote, lab *bkv.Repository) {
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, lab, "repaired")
		index := len(servers.Roots) - 1
		name := fmt.Sprintf("%d-2-%016x-%016x", index, 1, 0) // from a repair that overlapped the first
		MustSucceed(os.Mkdir(filepath.Join(servers.Roots[index], "packs", "epochs", name), 0o755))
	})
}

func TestChangeOfURLKeepsAnUnrecordedSyncFailure(t *testing.T) {
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, servers *Remote, lab, _ *bkv.Repository, _ *syncFault) {
		urls, index := slices.Clone(servers.URLs), len(servers.URLs)-1
		urls[index] = filepath.Join(t.TempDir(), "renamed")
		MustSucceed(os.Rename(servers.Roots[index], urls[index]))
		// The transports of servers accept only the original URLs, and a background step may be using them.
		MustSucceed(lab.Close())
		options := *GetOptions(lab)
		options.Remote = bkv.RemoteOptions{}
		lab = MustReturn(bkv.Open(lab.Directory(), options))
		defer lab.Close()
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, urls...))
		_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it should not heal the server
		if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
			t.Error("a push has succeeded without a repair")
		}
	})
}

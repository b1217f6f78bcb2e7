package faulttest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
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
				lab, fault := cloneWithSyncFault(t, servers.WithRequestHook(serverCount-1, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
					if isDown.Load() {
						return transport.ErrNoConnection
					}
					return send(request)
				}))
				operator := servers.CloneFrom()
				for _, prepare := range beforeFailure {
					prepare(t, servers, lab)
				}
				fault.onFailure = func() error {
					isDown.Store(true)
					return transport.ErrSyncFailed
				}
				failEntry(lab, servers, fault)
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
		statePath := servers.GlobFiles(len(servers.Roots)-1, replica.StorePrefix+"*/"+replica.StatePath)[0]
		state := MustReturn(os.ReadFile(statePath))
		if _, err := lab.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("VerifyRemote = %v, expected ErrCorrupt", err)
		}
		if !bytes.Equal(MustReturn(os.ReadFile(statePath)), state) {
			t.Error("VerifyRemote has written to the server")
		}
		runMaintenance(t, operator) // healing implies no remount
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
					runMaintenance(t, operator)
				}
				fault.evictPages()
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				SaveNewCommit(t, lab, "last")
				servers.ExpectIntact(lab)
			})
		})
	}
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

func TestEarlierRepairDoesNotSupersedeAnUnrecordedSyncFailure(t *testing.T) {
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, _ *Remote, lab, _ *bkv.Repository, _ *syncFault) {
		_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it must not heal the server
		if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
			t.Error("a push has succeeded without a repair")
		}
	}, func(t *testing.T, servers *Remote, lab *bkv.Repository) {
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, lab, "repaired")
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

// runMaintenance accepts the report of a failed fsync, which the other server of a pair has recorded.
func runMaintenance(t *testing.T, operator *bkv.Repository) {
	if _, err := operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err != nil && !strings.Contains(err.Error(), "an fsync has failed") {
		t.Fatal(err)
	}
}

// The repair has begun before the fsync fails, and ends after it.
func TestOverlappingRepairDoesNotSupersedeAnUnrecordedSyncFailure(t *testing.T) {
	var repair sync.WaitGroup
	var resume chan struct{}
	runAfterUnrecordedSyncFailure(t, func(t *testing.T, _ *Remote, lab, _ *bkv.Repository, _ *syncFault) {
		close(resume)
		repair.Wait()
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err == nil {
			t.Error("a sync has succeeded on the server whose fsync has failed")
		}
	}, func(t *testing.T, servers *Remote, _ *bkv.Repository) {
		var isArmed, isPaused atomic.Bool
		resume = make(chan struct{})
		operator := servers.WithReadHook(len(servers.Roots)-1, func(path string) error {
			if isArmed.Load() && strings.HasSuffix(path, "buckets/scrub") {
				isPaused.Store(true)
				<-resume
			}
			return nil
		}).CloneFrom()
		isArmed.Store(true)
		repair.Go(func() { _, _ = operator.Repair(t.Context(), bkv.RepairOptions{}) }) // on a pair, it meets the flag
		if synctest.Wait(); !isPaused.Load() {
			t.Error("the repair has not paused")
		}
	})
}

func TestOneRepairSupersedesASyncFailureThatNeitherServerRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := NewLocal(t, 2)
		servers.Options.Remote.AllowPartial = false
		var isDown atomic.Bool
		failIfDown := func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if isDown.Load() {
				return transport.ErrNoConnection
			}
			return send(request)
		}
		lab, fault := cloneWithSyncFault(t, servers.WithRequestHook(0, failIfDown).WithRequestHook(1, failIfDown))
		fault.onFailure = func() error {
			isDown.Store(true)
			return transport.ErrSyncFailed
		}
		failEntry(lab, servers, fault)
		if err := appendingCommands["push"](t, lab); err == nil {
			t.Fatal("the push has succeeded despite the failed fsync")
		}
		fault.evictPages()
		ExpectRepair(t, servers.CloneFrom(), bkv.RepairOptions{}, nil)
		isDown.Store(false)
		SaveNewCommit(t, lab, "last")
		servers.ExpectIntact(lab)
	})
}

package status_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// startPairWithoutMaintenance returns a local pair whose reads need both servers.
func startPairWithoutMaintenance(t *testing.T) *Remote {
	t.Parallel()
	return newPairWithoutMaintenance(t)
}

func newPairWithoutMaintenance(t *testing.T) *Remote {
	pair := NewLocal(t, 2)
	pair.Options.Remote.AllowPartial, pair.Options.Remote.RetryTimeout = false, time.Second
	pair.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	return pair
}

func TestNewClientNoticesThatEitherServerHasLostTheLastPush(t *testing.T) {
	for index, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			pair := startPairWithoutMaintenance(t)
			lab := pair.CloneFrom()
			SaveNewCommit(t, lab, "first")
			restoreBackups := pair.TakeBackups()
			SaveNewCommit(t, lab, "second")
			restoreBackups(index)
			if health := pair.GetHealth(index); health != bkv.ServerLost {
				t.Errorf("the restored server is %s, expected %s", health, bkv.ServerLost)
			}
		})
	}
}

func TestStatusShowsAMissingCommitWithoutTheCursor(t *testing.T) {
	pair := startPairWithoutMaintenance(t)
	operator, lab, value := pair.CloneFrom(), pair.CloneFrom(), GetRevision(20_000, 0)
	CommitKey(t, lab, "key", value)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	for index := range pair.Roots {
		CorruptValue(t, pair.GlobFiles(index, "packs/*.data"), value[5000:5032])
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	failing := pair.WithReadHook(0, func(path string) error {
		if strings.HasSuffix(path, "buckets/scrub") {
			return transport.ErrRejected
		}
		return nil
	})
	if status := MustReturn(bkv.GetRemoteStatus(t.Context(), pair.URLs, failing.Options.Remote))[0]; status.Health != bkv.ServerUnreachable {
		t.Errorf("without a read of the cursor the server is %s, expected %s", status.Health, bkv.ServerUnreachable)
	}
	MustSucceed(os.Remove(pair.GlobFiles(0, "buckets/scrub")[0]))
	if status := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[0]; status.MissingCommitCount == 0 {
		t.Errorf("without the cursor the status is %+v, expected a missing commit", status)
	}
	if status := MustReturn(lab.GetStatus(t.Context(), "")); status.IsSaved {
		t.Errorf("the lab's status is %+v, expected a lost server", status)
	}

	MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{AcceptLoss: true}))
	for _, status := range MustReturn(operator.GetRemoteStatus(t.Context(), "")) {
		if status.Health != bkv.ServerHealthy || status.MissingCommitCount != 0 {
			t.Errorf("after the accepted loss the status is %+v, expected %s", status, bkv.ServerHealthy)
		}
	}
}

func TestStatusAndMaintenanceOfHalfAPairArePartial(t *testing.T) {
	pair := startPairWithoutMaintenance(t)
	SaveNewCommit(t, pair.CloneFrom(), "first")
	clone := pair.CloneFrom(pair.URLs[0])
	statuses, err := clone.GetRemoteStatus(t.Context(), "")
	if !errors.Is(err, bkv.ErrPartial) || len(statuses) != 1 || statuses[0].ReplicatedPercent == 100 {
		t.Errorf("the status is %+v, %v; expected one server and %v", statuses, err, bkv.ErrPartial)
	}
	if _, err := clone.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("maintenance returned %v, expected %v", err, bkv.ErrPartial)
	}
}

// The clock is simulated, since a push delays the reply to the hooked read, whose repetition would count as a pass.
func TestListingWithACorruptCommitIgnoresOtherPushes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkListingWithACorruptCommit)
}

func checkListingWithACorruptCommit(t *testing.T) {
	const message, maxPushCount = "Zq7xK2vW9pL4", 20
	pair := newPairWithoutMaintenance(t)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "first")
	neighbor := pair.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), neighbor, "other"))
	CommitRandomValues(t, lab, message, 1, 100)
	pair.Servers[1].IsDown.Store(true)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	pair.Servers[1].IsDown.Store(false)
	CorruptValue(t, pair.GlobFiles(0, "packs/*.*"), message)
	pair.EditFiles(0, "packs/*.data", func(data []byte) []byte {
		clear(data[len(data)-40:])
		return data
	})
	// Each pass reads every feed. A listing without concurrent pushes gives the expected count.
	var expectedCount, passCount atomic.Int64
	quiet := pair.WithReadHook(1, func(path string) error {
		if strings.HasSuffix(path, "/feeds/0-0") {
			expectedCount.Add(1)
		}
		return nil
	})
	_, _ = bkv.ListRemote(t.Context(), pair.URLs, quiet.Options.Remote)
	busy := pair.WithReadHook(1, func(path string) error {
		if strings.HasSuffix(path, "/feeds/0-0") && passCount.Add(1) <= maxPushCount {
			CommitKeys(t, neighbor, "counter", int(passCount.Load()), int(passCount.Load())+1)
			_, _ = neighbor.Push(t.Context(), bkv.PushOptions{})
		}
		return nil
	})
	_, _ = bkv.ListRemote(t.Context(), pair.URLs, busy.Options.Remote)
	if count := passCount.Load(); count == 0 || count != expectedCount.Load() {
		t.Errorf("the listing read a feed %d times, expected %d", count, expectedCount.Load())
	}
}

func TestStatusListsTheServersThatHaveLostASavedHead(t *testing.T) {
	pair := startPairWithoutMaintenance(t)
	lab, ctx := pair.CloneFrom(), t.Context()
	SaveNewCommit(t, lab, "first")
	operator, restoreBackups := pair.CloneFrom(), pair.TakeBackups()
	SaveNewCommit(t, lab, "second")
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	for range 2 { // the second session finds the loss flags of the first
		health := MustReturn(lab.GetRemoteStatus(ctx, ""))[0].Health
		if status := MustReturn(lab.GetStatus(ctx, "")); health != bkv.ServerLost || len(status.LostServers) != 2 {
			t.Errorf("the health is %s and the status %+v, expected two lost servers", health, status.SaveStatus)
		}
	}
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	if status := MustReturn(lab.GetStatus(ctx, "")); !status.IsSaved {
		t.Errorf("the status after a sync is %+v, expected a saved commit", status.SaveStatus)
	}
}

func TestQuickStatusOfManyRefsCountsNoPackAndFindsTheLossOfANewOne(t *testing.T) {
	pair, ctx := startPairWithoutMaintenance(t), t.Context()
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "first")
	if status := MustReturn(lab.GetQuickRemoteStatus(ctx, ""))[0]; status.PackCount == 0 {
		t.Errorf("with one ref, the status is %+v, expected the counts of packs", status)
	}
	var names []string
	for index := range 256 {
		names = append(names, fmt.Sprint("main:lab/", index))
	}
	MustReturn(lab.Push(ctx, bkv.PushOptions{Branches: names}))
	SaveNewCommit(t, lab, "second")
	for _, directory := range MustReturn(filepath.Glob(filepath.Join(pair.Roots[1], "store-*", "packs", "???"))) {
		MustSucceed(os.RemoveAll(directory))
	}
	statuses := MustReturn(lab.GetQuickRemoteStatus(ctx, ""))
	if intact := statuses[0]; intact.Health != bkv.ServerHealthy || intact.RefCount != 257 || intact.PackCount != 0 || statuses[1].Health != bkv.ServerLost {
		t.Errorf("the statuses are %+v, expected a healthy server with 257 refs and no count of packs, and a lost one", statuses)
	}
}

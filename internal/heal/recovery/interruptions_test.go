package recovery_test

import (
	"cmp"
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

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

// openInterrupting returns a lazy clone that calls interrupt once, after it has copied byteCount bytes to the server at index.
func openInterrupting(r *Remote, index int, byteCount int64, interrupt func()) *bkv.Repository {
	var copiedBytes atomic.Int64
	var once sync.Once
	r.T.Cleanup(func() {
		once.Do(func() { r.T.Errorf("the copies never exceeded %d bytes, so nothing was interrupted", byteCount) })
	})
	return withWriteHook(r, index, func(operation, path string, write func() error) error {
		err := write()
		if info, statErr := os.Stat(filepath.Join(r.Roots[index], path)); statErr == nil && isCopy(operation, path) && copiedBytes.Add(info.Size()) > byteCount {
			once.Do(interrupt)
		}
		return err
	}).CloneLazily()
}

func TestInterruptedRepairContinues(t *testing.T) {
	t.Parallel()
	for name, pushCount := range map[string]int{"one push": 1, "many pushes": 20} {
		t.Run(name, func(t *testing.T) {
			const totalBytes = 1_200_000
			servers := startWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			for index := range pushCount {
				CommitRandomValues(t, lab, fmt.Sprint(index), totalBytes/2000/pushCount, 2000)
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			operator := openInterrupting(servers, 1, totalBytes*3/4, cancel)
			servers.ReplaceDisk(1, "")
			if _, err := operator.Repair(ctx, bkv.RepairOptions{Admit: true}); !errors.Is(err, context.Canceled) {
				t.Fatalf("repair = %v, expected the interruption", err)
			}
			if _, err := bkv.ListRemote(t.Context(), servers.URLs[1:], servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("listing the unfinished server gave %v, expected ErrCorrupt", err)
			}
			result := expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			if epoch := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch; result.DataBytes > totalBytes*6/10 || epoch != 2 {
				t.Errorf("the second run sent %d bytes in epoch %d, expected about a quarter of %d in epoch 2", result.DataBytes, epoch, totalBytes)
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestSecondLossDuringRepair(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostIndex   int
		lossOffset  int64
		expectedErr error
	}{
		"target":                       {0, 60 << 10, nil},
		"source before its last batch": {1, 20 << 10, bkv.ErrCorrupt},
		// The command must not admit the emptied source, which may only be unmounted.
		"source after its last batch": {1, 160 << 10, bkv.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			operator := openInterrupting(servers, 0, test.lossOffset, func() {
				// A rename is atomic, as the loss of a disk is.
				for _, path := range servers.GlobFiles(test.lostIndex, "*") {
					MustSucceed(os.Rename(path, filepath.Join(t.TempDir(), "lost")))
				}
			})
			servers.ReplaceDisk(0, "")
			if expectRepair(t, operator, bkv.RepairOptions{}, test.expectedErr); test.expectedErr != nil {
				if _, err := bkv.ListRemote(t.Context(), servers.URLs, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				expectRepair(t, lab, bkv.RepairOptions{}, nil)
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestConcurrentRepairsBesidePushes(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	operators := []*bkv.Repository{lab, servers.CloneLazily(), servers.CloneLazily()}
	servers.ReplaceDisk(0, "")
	var repairs sync.WaitGroup
	for _, operator := range operators {
		repairs.Go(func() {
			if result, err := operator.Repair(t.Context(), bkv.RepairOptions{Admit: true}); err != nil {
				t.Errorf("repair = %v with problems %v", err, result.Problems)
			}
		})
	}
	for index := range 10 {
		CommitRandomValues(t, lab, fmt.Sprint("during", index), 2, 100)
		if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
			t.Errorf("push: %v", err)
		}
	}
	repairs.Wait()
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(lab)
}

func TestPushThatSpansALossAndItsRepairIsSavedOnTheNewDisk(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	operator := servers.PushHistory("lab")
	loseAndRepair := sync.OnceFunc(func() {
		servers.ReplaceDisk(0, "")
		if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Quick: true, Admit: true}); err != nil {
			t.Errorf("repair: %v", err)
		}
	})
	lab := servers.WithAppendHook(1, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			loseAndRepair()
		}
		return nil
	}).CloneFrom()
	CommitRandomValues(t, lab, "spanning", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	if epoch := readSnapshot(servers.Roots[0]).Members[0].EpochCount; epoch != 2 {
		t.Errorf("the first server is in epoch %d, expected 2", epoch)
	}
	servers.ExpectIntact(lab)
}

func TestPackThatIsLostWhileARepairWritesItIsCopiedAgain(t *testing.T) {
	t.Parallel()
	for _, isStale := range []bool{true, false} {
		t.Run(fmt.Sprint("stale ", isStale), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.CloneFrom(servers.URLs[0])
			for index, valueSize := range []int{2000, 12000, 10} {
				CommitRandomValues(t, lab, fmt.Sprint(index), 1, valueSize)
				ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
			}
			var hasLostPack atomic.Bool
			operator := withWriteHook(servers, 1, func(operation, path string, write func() error) error {
				err := write()
				if err == nil && isCopy(operation, path) && !hasLostPack.Swap(true) {
					MustSucceed(os.Remove(filepath.Join(servers.Roots[1], path)))
				}
				return err
			}).CloneLazily()
			if isStale {
				servers.ReplaceDisk(1, "")
			}
			if expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil); !hasLostPack.Load() {
				t.Fatal("the repair has written no copy")
			}
			servers.ExpectIntact(servers.CloneFrom())
		})
	}
}

// The first repair has begun before the loss. The second finds the missing pack, and stops before it has restored the content.
func TestRepairDoesNotReturnAServerThatAnotherHasFoundShort(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	second := withWriteHook(servers, 1, func(operation, path string, write func() error) error {
		if isCopy(operation, path) {
			return transport.ErrRejected
		}
		return write()
	}).CloneLazily()
	lostPath := servers.GlobFiles(1, "packs/*.data")[0]
	losePack := sync.OnceFunc(func() {
		MustSucceed(os.Remove(lostPath))
		if _, err := second.Repair(t.Context(), bkv.RepairOptions{Quick: true}); !errors.Is(err, transport.ErrRejected) {
			t.Errorf("the second repair gave %v, expected the injected error", err)
		}
	})
	first := withWriteHook(servers, 1, func(operation, path string, write func() error) error {
		if isCopy(operation, path) {
			losePack()
		}
		return write()
	}).CloneLazily()

	backup := servers.BackUp(1)
	for index := range 2 {
		CommitRandomValues(t, lab, fmt.Sprint("later", index), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	servers.ReplaceDisk(1, backup)
	expectRepair(t, first, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(lab)
}

// killAfterCopy returns the remote whose next clones are killed once they have written a copy to the second server.
func killAfterCopy(servers *Remote) *Remote {
	return servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		var isKilled atomic.Bool
		return writeHook{server, func(operation, path string, write func() error) error {
			if isKilled.Load() && operation == "replace" && strings.Contains(path, "/packs/") {
				return errKilled // A killed client cannot confirm its copy.
			} else if err := write(); err != nil || !isCopy(operation, path) {
				return err
			}
			isKilled.Store(true)
			return errKilled
		}}
	})
}

func TestInterruptedCopiesDoNotAccumulateOnAStaleServer(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	operator, lostPacks := killAfterCopy(servers).CloneFrom(), servers.GlobFiles(1, "packs/*.data")
	editFiles(servers, 1, recordsPattern, func([]byte) []byte { return nil })
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, errKilled)
	for range 3 {
		advanceClocks(servers)
		_, _ = operator.Repair(t.Context(), bkv.RepairOptions{Quick: true}) // It is killed if it copies again.
		if copies := servers.GlobFiles(1, "packs/*-*"); len(copies) != 1 {
			t.Fatalf("the server has the copies %v, expected one", copies)
		}
	}
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	if packs := servers.GlobFiles(1, "packs/*.data"); !slices.Equal(packs, lostPacks) {
		t.Errorf("the server has the packs %v, expected %v, whose entries were lost", packs, lostPacks)
	}
	servers.ExpectIntact(lab)
}

func TestInterruptedCopiesAreRemovedOnceTheReserveIsUsed(t *testing.T) {
	servers := startRemote(t, 2)
	var rejectedCount atomic.Int64
	lab := withWriteHook(servers, 1, func(operation, _ string, write func() error) error {
		if operation != "delete" && len(servers.GlobFiles(1, "packs/.bkv-tmp-*")) > 0 {
			rejectedCount.Add(1)
			return transport.ErrNoSpace
		}
		return write()
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	operator := killAfterCopy(servers).CloneFrom()
	servers.ReplaceDisk(1, "")
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, errKilled)
	path := servers.GlobFiles(1, "packs/*-*")[0]
	MustSucceed(os.Rename(path, remotepath.NewTemporary(path))) // the kill has preceded the rename
	advanceClocks(servers)
	if expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil); rejectedCount.Load() == 0 {
		t.Error("the disk was never full")
	}
	servers.ExpectIntact(lab)
}

func TestRetriedCopyDoesNotTakeTheSpaceOfTheReserve(t *testing.T) {
	servers := startRemote(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	var copyCount atomic.Int64
	lab := withWriteHook(servers, 1, func(operation, path string, write func() error) error {
		if isCopy(operation, path) {
			copyCount.Add(1)
		} else if operation == "delete" || !strings.HasSuffix(path, "/reserve") {
			return write()
		}
		return transport.ErrNoSpace
	}).CloneFrom()
	servers.ReplaceDisk(1, "")
	expectRepair(t, createEmptyClone(killAfterCopy(servers)), bkv.RepairOptions{Quick: true}, errKilled)
	MustSucceed(os.Remove(servers.GlobFiles(1, "packs/*-*")[0])) // The copy was incomplete.
	MustSucceed(os.Remove(servers.GlobFiles(1, "store-*/reserve")[0]))
	if expectRepair(t, lab, bkv.RepairOptions{Quick: true}, transport.ErrNoSpace); copyCount.Load() > 0 {
		t.Errorf("the repair has sent %d copies without a reserve, expected none", copyCount.Load())
	}
}

func TestFullDiskDoesNotBlockTheProbeOfMaintenanceAndRepair(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	var needsReserve atomic.Bool
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
		environment.GetProbe = func(string) backend.Probe {
			return func(context.Context, *reliable.Client, string) error {
				if needsReserve.Load() && len(servers.GlobFiles(0, "store-*/reserve")) > 0 {
					return transport.ErrNoSpace
				}
				needsReserve.Store(false) // the rollbacks then free space
				return nil
			}
		}
	})
	needsReserve.Store(true)
	MustReturn(createEmptyClone(servers).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	needsReserve.Store(true)
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
}

func TestCopySurvivesARollbackOfItsNewDirectory(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom(servers.URLs[0])
	CommitKey(t, lab, "key", "value")
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	var hasRolledBack atomic.Bool
	operator := withWriteHook(servers, 1, func(operation, path string, write func() error) error {
		if isCopy(operation, path) && !hasRolledBack.Load() {
			hasRolledBack.Store(os.Remove(filepath.Join(servers.Roots[1], filepath.Dir(path))) == nil)
		}
		return write()
	})
	if expectRepair(t, createEmptyClone(operator), bkv.RepairOptions{Quick: true}, nil); !hasRolledBack.Load() {
		t.Error("no directory was removed")
	}
	servers.ExpectIntact(servers.CloneFrom())
}

func TestRestoreDuringTheCopyOfASnapshotNamesItsCause(t *testing.T) {
	servers := startRemote(t, 2)
	var restore sync.Once
	lab := servers.WithAppendHook(1, func(path string, _ []byte) error {
		if strings.HasSuffix(path, "/state") {
			restore.Do(func() { renameStore(servers.Roots[1]) })
		}
		return nil
	}).CloneFrom()
	session := MustReturn(replica.Open(GetBackendConfig(servers.CloneFrom(servers.URLs[0]), bkv.DefaultRemote)))
	defer session.Close()
	MustSucceed(session.RunOperation(t.Context(), func(ctx context.Context) error {
		return cmp.Or(session.Refresh(ctx, nil), session.UpdateSnapshot(ctx, func(*commitlog.Snapshot) error { return nil }))
	}))
	CommitKey(t, lab, "key", "value")
	if _, err := lab.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) || !strings.Contains(err.Error(), "--admit") {
		t.Errorf("push = %v, expected ErrPartial that advises an admission", err)
	}
}

func TestReserveHoldsTheFencesOfEveryRef(t *testing.T) {
	const tagCount = 100
	servers := startRemote(t, 1)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	for index := range tagCount {
		MustReturn(lab.CreateTag(ctx, fmt.Sprint("v", index), "HEAD"))
	}
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	servers.RunMaintenanceStep()
	abandoned := servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			return errKilled
		}
		return nil
	}).CloneFrom()
	CommitRandomValues(t, abandoned, "abandoned", 1, 1000)
	if _, err := abandoned.Push(ctx, bkv.PushOptions{}); !errors.Is(err, errKilled) {
		t.Fatalf("push = %v, expected %v", err, errKilled)
	}

	// The disk has only the space that deletions free.
	var freeBytes atomic.Int64
	full := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if freeBytes.Add(-int64(len(request.Data))) < 0 && len(request.Data) > 0 {
			freeBytes.Add(int64(len(request.Data)))
			return transport.ErrNoSpace
		}
		return send(request)
	})
	operator := createEmptyClone(withWriteHook(full, 0, func(operation, path string, write func() error) error {
		if info, err := os.Stat(filepath.Join(servers.Roots[0], path)); operation == "delete" && err == nil {
			freeBytes.Add(info.Size())
		}
		return write()
	}))
	if freedBytes, err := operator.CollectRemoteGarbage(ctx, bkv.RemoteGCOptions{}); err != nil || freedBytes < 1000 {
		t.Errorf("remote gc has freed %d bytes with error %v, expected at least 1000", freedBytes, err)
	}
}

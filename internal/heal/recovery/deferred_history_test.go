package recovery_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/transport"
)

func TestStepOfALazyLabRestoresItsHeadAboveDeferredHistory(t *testing.T) {
	for index := range 4 {
		isBranchInBackup, hasMainMoved := index&1 != 0, index&2 != 0
		t.Run(fmt.Sprintf("isBranchInBackup=%t,hasMainMoved=%t", isBranchInBackup, hasMainMoved), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			ctx, analyst := t.Context(), servers.CloneFrom()
			PushLongHistory(t, analyst)
			lab := servers.CloneLazily()
			MustSucceed(SwitchTo(ctx, lab, "lab/1", "main"))
			if isBranchInBackup {
				SaveNewCommit(t, lab, "before")
			}
			if hasMainMoved {
				SaveNewCommit(t, analyst, "merged")
				MustReturn(lab.Fetch(ctx, bkv.FetchOptions{Branches: []string{"main"}, DeferHistory: true}))
				SaveNewCommit(t, analyst, "unseen")
			}
			backups := []string{servers.BackUp(0), servers.BackUp(1)}
			MustReturn(lab.Merge(ctx, []string{"origin/main"}, bkv.MergeOptions{}))
			SaveNewCommit(t, lab, "first")
			head := SaveNewCommit(t, lab, "second")
			if GetStore(lab).Graph.Contains(head) {
				t.Fatal("the lab has deferred no history")
			}
			for index, backup := range backups {
				restoreDisk(servers, index, backup)
			}
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)

			MustSucceed(RunMaintenanceStep(ctx, lab))
			for index := range backups {
				if health := servers.GetHealth(index); health == bkv.ServerLost {
					t.Errorf("server %d is %s after the lab's step, expected it in service", index, health)
				}
			}
			ExpectRevision(t, servers.CloneFrom(), "origin/lab/1", head)
			servers.ExpectOnEachServer(lab, "lab/1")
		})
	}
}

func TestLazyCloneSyncsALostBranchOnceItsValuesAreBack(t *testing.T) {
	t.Parallel()
	for _, writerBranch := range []string{"main", "lab"} { // The analyst has a local branch only for the first.
		t.Run(writerBranch, func(t *testing.T) { testSyncOfALostBranch(t, writerBranch) })
	}
}

func testSyncOfALostBranch(t *testing.T, writerBranch string) {
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx, writer := t.Context(), servers.CloneFrom()
		first := SaveNewCommit(t, writer, "first")
		restoreBackups := servers.TakeBackups()
		MustSucceed(SwitchTo(ctx, writer, writerBranch, "main"))
		commit := pushVersions(t, writer, "result")["result"]
		analyst := servers.CloneLazily()
		MustReturn(analyst.Push(ctx, bkv.PushOptions{Branches: []string{"origin/" + writerBranch + ":approved"}}))
		MustSucceed(SwitchTo(ctx, analyst, "other", first.String()))
		restoreBackups()
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
		analyst, writer = reopenClone(servers, analyst), reopenClone(servers, writer)
		if _, err := analyst.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("the first sync returned %v, expected it to report the lost commit", err)
		}
		MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
		SaveNewCommit(t, writer, "later")
		MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))

		MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
		ExpectRevision(t, servers.CloneLazily(), "origin/approved", commit)
		if heads := MustReturn(tracking.ListIncompleteHeads(GetStore(analyst).Local, bkv.DefaultRemote)); len(heads) > 0 {
			t.Errorf("the clone still has the incomplete heads %v", heads)
		}
	})
}

// countRequestsBesideLostHeads returns the reads of an analyst's first two syncs after a restore has removed the head of each lab.
func countRequestsBesideLostHeads(t *testing.T, labCount int) (counts [2]int64) {
	ctx, servers := t.Context(), StartMetered(t)
	writer := servers.CloneFrom()
	SaveNewCommit(t, writer, "first")
	restoreBackups := servers.TakeBackups()
	for index := range labCount {
		MustSucceed(SwitchTo(ctx, writer, fmt.Sprint("lab/", index), "main"))
		SaveNewCommit(t, writer, fmt.Sprint("result", index))
	}
	analyst := servers.CloneLazily()
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	for index, expectedErr := range []error{bkv.ErrCorrupt, nil} {
		analyst = reopenClone(servers, analyst)
		counts[index], _ = servers.CountReads(func() {
			if _, err := analyst.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, expectedErr) {
				t.Fatalf("sync %d returned %v, expected %v", index, err, expectedErr)
			}
		})
	}
	return counts
}

func TestLostHeadsOfOtherLabsCostOneSyncALinearSearch(t *testing.T) {
	const labCount, maxReadsPerHead, maxIdleReadCount = 30, 150, 30
	if counts := countRequestsBesideLostHeads(t, labCount); counts[0] > labCount*maxReadsPerHead || counts[1] > maxIdleReadCount {
		t.Errorf("the syncs have sent %v reads, expected at most %d and %d", counts, labCount*maxReadsPerHead, maxIdleReadCount)
	}
}

func TestLazyCloneSyncsItsOwnCommitOnAnotherLocalBranch(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
	SaveNewCommit(t, lab, "result")
	analyst := servers.CloneLazily()
	MustSucceed(SwitchTo(ctx, analyst, "release", "origin/lab"))
	commit := SaveNewCommit(t, analyst, "report")
	MustSucceed(SwitchTo(ctx, analyst, "main"))
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	analyst, lab = reopenClone(servers, analyst), reopenClone(servers, lab)
	if _, err := analyst.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("the first sync returned %v, expected it to report the lost commits", err)
	}
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))

	MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
	ExpectRevision(t, servers.CloneLazily(), "origin/release", commit)
}

func TestStepsRestoreInterleavedCommitsOfANewBranchAboveDeferredHistory(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, analyst := t.Context(), servers.CloneFrom()
	PushLongHistory(t, analyst)
	labs := []*bkv.Repository{servers.CloneLazily(), servers.CloneLazily()}
	for _, lab := range labs {
		MustSucceed(SwitchTo(ctx, lab, "shared", "main"))
	}
	SaveNewCommit(t, analyst, "unseen")
	backups := []string{servers.BackUp(0), servers.BackUp(1)}
	for index := range 4 {
		CommitRandomValues(t, labs[index%2], fmt.Sprint("result", index), 2, 10_000)
		MustReturn(labs[index%2].Sync(ctx, bkv.SyncOptions{}))
	}
	for index, backup := range backups {
		restoreDisk(servers, index, backup)
	}
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)
	for index := range 10 {
		MustSucceed(RunMaintenanceStep(ctx, labs[index%2]))
	}
	if servers.GetHealth(0) == bkv.ServerLost {
		t.Fatal("the steps have left both servers out of service")
	}
	ExpectRevision(t, servers.CloneFrom(), "origin/shared", MustReturn(labs[1].Resolve(ctx, "shared")))
}

func TestNewBranchAtALostHeadSendsNoEarlierHistory(t *testing.T) {
	for name, test := range map[string]struct{ isLazy, isPushedBack bool }{
		"lazy,pushed back": {true, true}, "full,pushed back": {false, true}, "full,diverged": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, servers := t.Context(), startRemote(t, 2)
			analyst := servers.CloneFrom()
			CommitRandomValues(t, analyst, "old", 20, 50_000)
			ExpectPush(t, analyst, bkv.PushSaved, nil)
			restoreBackups := servers.TakeBackups()
			SaveNewCommit(t, analyst, "seen")
			lab := servers.CloneFrom()
			if test.isLazy {
				lab = servers.CloneLazily()
			}
			MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
			SaveNewCommit(t, analyst, "unseen")
			restoreBackups()
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
			if lab = reopenClone(servers, lab); test.isPushedBack {
				MustReturn(reopenClone(servers, analyst).Sync(ctx, bkv.SyncOptions{}))
			} else {
				SaveNewCommit(t, servers.CloneFrom(), "diverged")
			}

			commit := CommitKey(t, lab, "result", "1")
			if result := MustReturn(lab.Sync(ctx, bkv.SyncOptions{})); result.DataBytes > 100_000 {
				t.Errorf("the sync of one key has transferred %d bytes, expected at most 100,000", result.DataBytes)
			}
			ExpectRevision(t, servers.CloneFrom(), "origin/lab", commit)
			servers.ExpectOnEachServer(lab, "lab")
		})
	}
}

func TestStepRestoresALostCommitThatReusesAValueOfTheServers(t *testing.T) {
	for _, isDeferred := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDeferred=%t", isDeferred), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			ctx, analyst := t.Context(), servers.CloneFrom()
			if isDeferred {
				PushLongHistory(t, analyst)
			}
			CommitRandomValues(t, analyst, "old", 1, 300_000)
			ExpectPush(t, analyst, bkv.PushSaved, nil)
			reverted := CommitRandomValues(t, analyst, "old", 1, 200_000)
			ExpectPush(t, analyst, bkv.PushSaved, nil)
			backups, lab := []string{servers.BackUp(0), servers.BackUp(1)}, servers.CloneLazily()
			MustReturn(lab.Revert(ctx, reverted.String(), bkv.PickOptions{}))
			MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
			head := MustReturn(lab.Resolve(ctx, "main"))
			MustReturn(lab.CollectGarbage(ctx, bkv.GCOptions{MaxSize: 50_000}))
			if MustReturn(objectwalk.HasAddedObjects(ctx, GetStore(lab).Local, head)) {
				t.Fatal("the lab has the value")
			}
			for index, backup := range backups {
				restoreDisk(servers, index, backup)
			}
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)

			for range 2 {
				MustSucceed(RunMaintenanceStep(ctx, lab))
			}
			if servers.GetHealth(0) == bkv.ServerLost {
				t.Fatal("the steps have left both servers out of service")
			}
			ExpectRevision(t, servers.CloneFrom(), "origin/main", head)
			servers.ExpectOnEachServer(lab, "main")
		})
	}
}

func TestLazyReadFindsAPushedBackCommitAfterARollbackInPlace(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "old")
	restoreBackups := servers.TakeBackups()
	PushCommits(t, analyst, "seen", 3, 1)
	CommitKey(t, analyst, "key", "value")
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	lab := servers.CloneLazily()
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	MustReturn(reopenClone(servers, analyst).Sync(ctx, bkv.SyncOptions{}))

	ExpectValue(t, reopenClone(servers, lab), "main", "key", "value")
}

func TestLazyReadOfALostHeadSucceedsAfterAFailedReadOfItsSlice(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	firstPack := filepath.Base(servers.GlobFiles(0, "store-*/packs/*/*.data")[0])
	restoreRecords, writer := backUpLengthRecords(servers), servers.CloneFrom()
	CommitRandomValues(t, writer, "large", 1, 300_000)
	lost := CommitKey(t, writer, "key", "value")
	ExpectPush(t, writer, bkv.PushSaved, nil)
	var isReadOnly, failsPackReads atomic.Bool
	reader := servers.WithRequestErrors(0, func(request transport.Request) error {
		isLostPack := strings.HasSuffix(request.Path, ".data") && !strings.HasSuffix(request.Path, firstPack)
		if (isReadOnly.Load() && IsWrite(request)) || (failsPackReads.Load() && isLostPack) {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	restoreRecords()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	isReadOnly.Store(true)
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))

	failsPackReads.Store(true)
	if _, err := reader.Get(ctx, lost.String(), "key"); err == nil {
		t.Fatal("the read has needed no pack")
	}
	failsPackReads.Store(false)
	ExpectValue(t, reader, lost.String(), "key", "value")
}

package heal_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// findingCase describes the remote of syncWithUnreachedFinding.
type findingCase struct {
	// rollbackReplay is Sizes.RollbackReplay.
	rollbackReplay int64
	// hashBatch is Sizes.HashBatch. With 1, one sync does not end the search.
	hashBatch int64
	// isFollowed puts a saved upload behind the corrupt one in its pack.
	isFollowed bool
}

// largeRemoteReplay is below the size of the records of syncWithUnreachedFinding, and above that of one push.
const largeRemoteReplay = 3000

// undecidedCases are those in which a bounded findReached returns nil.
var undecidedCases = map[string]findingCase{
	"outdated inventory": {rollbackReplay: 1},
	"followed slice":     {rollbackReplay: largeRemoteReplay, isFollowed: true},
}

// syncWithUnreachedFinding returns a clone that has found an unsaved upload corrupt on both servers, and has then synced a commit.
func (f *fixture) syncWithUnreachedFinding(c findingCase) *lab {
	ctx := f.T.Context()
	AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
		environment.Sizes.RollbackReplay, environment.Sizes.HashBatch = c.rollbackReplay, c.hashBatch
	})
	f.newLab("main").save(12)
	if size := f.sumSizes(0, "/heads/"); size <= largeRemoteReplay {
		f.T.Fatalf("the records have %d bytes, expected more than %d", size, largeRemoteReplay)
	}
	author, value := f.killPush("abandoned", 2, valueSize, isRefEntry)
	if c.isFollowed {
		MustSucceed(SwitchTo(ctx, author.Repository, "main"))
		author.branch = "main"
		savedPath, _ := f.findValue(0, author.getValue(author.save(1)))
		if path, _ := f.findValue(0, value); path != savedPath {
			f.T.Fatalf("the saved upload is in %s, expected %s", savedPath, path)
		}
	}
	f.runSteps() // The steps build the inventory.
	for index := range f.Servers {
		f.corruptValue(index, value)
	}
	reader := f.newLab("main")
	_, err := reader.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})
	expectError(f.T, "VerifyRemote", err, bkv.ErrCorrupt)
	if reader.checkSavedStatus() == nil {
		f.T.Fatal("VerifyRemote has stored no finding")
	}
	reader.commit(1, valueSize)
	MustReturn(reader.Sync(ctx, bkv.SyncOptions{}))
	f.expected["main"] = ReadAllValues(f.T, reader.Repository, "HEAD")
	return reader
}

// checkSavedStatus returns an error unless the status of l is saved, and lists no lost server.
func (l *lab) checkSavedStatus() error {
	if status := MustReturn(l.GetStatus(l.f.T.Context(), "")); !status.IsSaved || len(status.LostServers) > 0 {
		return fmt.Errorf("IsSaved is %t with %d lost servers, expected true with 0", status.IsSaved, len(status.LostServers))
	}
	return nil
}

func TestSyncEndsTheFindingOfAnUnreachedSlice(t *testing.T) {
	for name, c := range map[string]findingCase{
		"small remote":                 {},
		"small remote, followed slice": {isFollowed: true},
		"large remote":                 {rollbackReplay: largeRemoteReplay},
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				expectError(t, "checkSavedStatus", f.syncWithUnreachedFinding(c).checkSavedStatus(), nil)
			})
		})
	}
}

func TestSyncEndsTheFindingOfAnUnreachedSliceThatTheInventoryLeavesUndecided(t *testing.T) {
	for name, c := range undecidedCases {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				expectError(t, "checkSavedStatus", f.syncWithUnreachedFinding(c).checkSavedStatus(), nil)
			})
		})
	}
}

func TestKnownIssueFindingOfAnUnreachedSliceOutlivesASyncOnAVeryLargeRemote(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		reader := f.syncWithUnreachedFinding(findingCase{rollbackReplay: 1, hashBatch: 1})
		knownissue.ExpectFailure(t, "seed 9000104000189", "IsSaved is false with 2 lost servers", reader.checkSavedStatus())
	})
}

// syncUntilSaved returns the number of syncs, each of a new commit, after which the status of l is saved, or maxCount.
func (l *lab) syncUntilSaved(maxCount int) (syncCount int) {
	for ; syncCount < maxCount && l.checkSavedStatus() != nil; syncCount++ {
		l.commit(1, valueSize)
		MustReturn(l.Sync(l.f.T.Context(), bkv.SyncOptions{}))
	}
	return syncCount
}

func TestSyncsContinueTheSearchForAnUnreachedSlice(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const maxSyncCount = 40
		reader := f.syncWithUnreachedFinding(findingCase{rollbackReplay: 1, hashBatch: 1, isFollowed: true})
		if syncCount := reader.syncUntilSaved(maxSyncCount); syncCount < 2 || syncCount == maxSyncCount {
			t.Errorf("syncCount is %d, expected at least 2 and less than %d", syncCount, maxSyncCount)
		}
	})
}

func TestSearchKeepsTheFindingOfAReachedSlice(t *testing.T) {
	for _, hashBatch := range []int64{0, 1} {
		t.Run(fmt.Sprint("hashBatch=", hashBatch), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				const maxSyncCount = 12
				AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
					environment.Sizes.RollbackReplay, environment.Sizes.HashBatch = 1, hashBatch
				})
				f.newLab("main").save(1)
				reader, author := f.newLab("main"), f.newLab("other")
				value := author.getValue(author.save(1))
				author.save(3)
				for index := range f.Servers {
					f.corruptValue(index, value)
				}
				_, err := reader.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
				expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
				if syncCount := reader.syncUntilSaved(maxSyncCount); syncCount < maxSyncCount {
					t.Errorf("the status is saved after %d syncs, although no server has a saved value", syncCount)
				}
			})
		})
	}
}

func TestStepsSettleBitRotInAnUnsavedUploadBeforeASavedOne(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
			environment.Sizes.RollbackReplay, environment.Sizes.EveryPassRefCount = 1, 1
		})
		winner := f.newLab("main")
		winner.save(1)
		lab := f.newLab("main")
		lab.save(1)
		MustReturn(winner.Pull(t.Context(), bkv.PullOptions{}))
		winner.save(1)
		value := lab.getValue(lab.commit(2, valueSize))
		ExpectPush(t, lab.Repository, bkv.PushRefused, bkv.ErrRefused)
		MustSucceed(SwitchTo(t.Context(), lab.Repository, "other", "main~1"))
		SaveNewCommit(t, lab.Repository, "saved")
		f.corruptValue(1, value)
		f.runSteps()
		f.verify(false, nil)
	})
}

func TestRepairAndFullMaintenanceEndTheFindingOfAnUnreachedSlice(t *testing.T) {
	for command, run := range map[string]func(*testing.T, *lab){
		"repair": func(t *testing.T, reader *lab) { expectRepair(t, reader.Repository, bkv.RepairOptions{}, nil) },
		"maintain": func(t *testing.T, reader *lab) {
			MustReturn(reader.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{Mode: bkv.MaintenanceFull}))
		},
	} {
		for name, c := range undecidedCases {
			t.Run(command+", "+name, func(t *testing.T) {
				runOnRemote(t, 2, func(t *testing.T, f *fixture) {
					c.hashBatch = 1
					reader := f.syncWithUnreachedFinding(c)
					f.expectAlone(0)
					f.expectAlone(1)
					run(t, reader)
					expectError(t, "checkSavedStatus", reader.checkSavedStatus(), nil)
				})
			})
		}
	}
}

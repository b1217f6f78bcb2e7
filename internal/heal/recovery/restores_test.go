package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushAfterTheRepairOfARestoreAcrossEpochsIsSaved(t *testing.T) {
	t.Parallel()
	for lostEpochCount := 1; lostEpochCount <= 2; lostEpochCount++ {
		t.Run(fmt.Sprint(lostEpochCount, " lost epochs"), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			restoreBackups := servers.TakeBackups()
			for range lostEpochCount {
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
			}
			SaveNewCommit(t, lab, "second")
			SaveNewCommit(t, lab, "third")
			restoreBackups()
			expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Admit: true}, nil)

			before := readSnapshot(servers.Roots[0])
			_, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
			if after := readSnapshot(servers.Roots[0]); after.ID != before.ID || !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify = %v and left %+v, expected ErrCorrupt and %+v", err, after, before)
			}
			SaveNewCommit(t, lab, "fourth")
			servers.ExpectIntact(lab)
		})
	}
}

func TestRepairsInACloneThatHasNeverFetchedChooseDifferentEpochs(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	restoreBackups, operator := servers.TakeBackups(), createEmptyClone(servers)
	expectRepair(t, operator, bkv.RepairOptions{Start: true}, nil)
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
	before := readSnapshot(servers.Roots[0]).Members[0].Epoch
	restoreBackups()
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
	if after := readSnapshot(servers.Roots[0]).Members[0].Epoch; after == before {
		t.Errorf("the second repair has chosen epoch %s, expected another than %s", after, before)
	}
}

// restoreAcrossEpochs restores a single server to before several epochs and a saved push of lab, and repairs it.
func restoreAcrossEpochs(r *Remote) (lab, operator *bkv.Repository) {
	lab = r.CloneFrom()
	SaveNewCommit(r.T, lab, "first")
	restoreBackups := r.TakeBackups()
	for range 3 {
		expectRepair(r.T, createEmptyClone(r), bkv.RepairOptions{Admit: true}, nil)
	}
	SaveNewCommit(r.T, lab, "second")
	restoreBackups()
	operator = r.CloneLazily()
	expectRepair(r.T, operator, bkv.RepairOptions{Admit: true}, nil)
	return lab, operator
}

func TestOneRepairSupersedesTheLostEpochsThatALabHasReported(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	lab, operator := restoreAcrossEpochs(servers)
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); errors.Is(err, bkv.ErrCorrupt) {
		expectRepair(t, operator, bkv.RepairOptions{}, nil)
	}
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}

func TestLabSyncsAfterTheRepairOfARestoreAcrossEpochs(t *testing.T) {
	t.Parallel()
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			servers := startWithSmallPacks(t, serverCount)
			lab, operator := restoreAcrossEpochs(servers)
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			MustReturn(operator.Sync(t.Context(), bkv.SyncOptions{}))
			servers.ExpectIntact(lab)
		})
	}
}

func TestRestoreToBeforeTheReplacementOfTheOtherServerCopiesOnlyWhatIsMissing(t *testing.T) {
	const valueCount, valueSize = 20, 5000
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "large", valueCount, valueSize)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	backup := servers.BackUp(0)
	MustSucceed(os.RemoveAll(filepath.Join(listStoreDirectories(backup)[0], "buckets")))
	SaveNewCommit(t, lab, "small")
	servers.ReplaceDisk(1, "")
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	restoreDisk(servers, 0, backup)

	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	if size := sumFileSizes(servers.GlobFiles(0, "packs/*")); size > valueCount*valueSize*3/2 {
		t.Errorf("the restored server has %d bytes, expected one copy of %d", size, valueCount*valueSize)
	}
	servers.ExpectIntact(lab)
}

func TestLazyCloneOfOneServerIgnoresAnAcceptedLoss(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	for _, name := range []string{"lost", "second"} {
		commitVersions(t, lab, name)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	corruptVersion(servers, "lost", 0, 1)
	acceptLoss(servers)
	servers.ReplaceDisk(0, "")
	expectValues(servers, "main", ReadAllValues(t, lab, "main"))
}

func TestServerStaysInServiceAfterTheRepairOfAnUnnoticedRestore(t *testing.T) {
	t.Parallel()
	for _, options := range []bkv.RepairOptions{{}, {Quick: true}} {
		t.Run(fmt.Sprint("quick ", options.Quick), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			backup := servers.BackUp(1)
			CommitRandomValues(t, lab, "lost", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			servers.ReplaceDisk(1, backup)
			expectRepair(t, servers.CloneLazily(), options, nil)
			CommitRandomValues(t, lab, "later", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func TestSavedHeadReplacesADivergedOneOnAStaleServer(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	backup := servers.BackUp(0)
	saved := CommitKey(t, lab, "gain", "saved")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ReplaceDisk(0, backup)
	other := servers.CloneFrom(servers.URLs[0])
	diverging := CommitKey(t, other, "gain", "diverging")
	ExpectPush(t, other, bkv.PushPartial, bkv.ErrPartial)

	servers.RunMaintenanceStep()
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": saved, fmt.Sprintf("recovered/main-%.8s", diverging): diverging})
}

func TestKnownIssueHealingReplacesTheUnsavedHeadOfARestoredServer(t *testing.T) {
	servers := startRemote(t, 2)
	_, saved := healDivergedHeads(t, servers, "gain")
	var failure error
	if heads := servers.ReadHeads(0); heads["heads/main"] == saved {
		failure = errors.New("main has moved to a commit that does not descend from its head")
	}
	knownissue.ExpectFailure(t, "LIM12", "does not descend", failure)
}

func TestHealingMergesAMergeableUnsavedHead(t *testing.T) {
	servers := startRemote(t, 2)
	unaware, saved := healDivergedHeads(t, servers, "offset")
	MustReturn(unaware.Fetch(t.Context(), bkv.FetchOptions{}))
	merged := MustReturn(unaware.Merge(t.Context(), []string{saved.String()}, bkv.MergeOptions{})).Commit
	for index := range 2 {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": merged})
	}
	MustReturn(unaware.Sync(t.Context(), bkv.SyncOptions{}))
	ExpectValue(t, servers.CloneFrom(), "main", "offset", "unsaved")
	servers.ExpectIntact(unaware)
}

// healDivergedHeads saves the key "gain", pushes unsavedKey to a server that was restored to before that, and runs maintenance.
func healDivergedHeads(t *testing.T, servers *Remote, unsavedKey string) (unaware *bkv.Repository, saved bkv.Hash) {
	unaware = restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) {
		saved = CommitKey(t, lab, "gain", "saved")
		ExpectPush(t, lab, bkv.PushSaved, nil)
	})
	unsaved := CommitKey(t, unaware, unsavedKey, "unsaved")
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()
	ExpectRevision(t, servers.CloneFrom(), fmt.Sprintf("origin/recovered/main-%.8s", unsaved), unsaved)
	return unaware, saved
}

func TestSavedTagReplacesAnUnsavedOneFromABackup(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	servers.PushHistory("lab")
	author, withoutTag := servers.CloneFrom(), servers.BackUp(0)
	unsaved := servers.PushUnsavedTag(t, servers.CloneFrom(), "unsaved")
	withUnsavedTag := servers.BackUp(0)
	servers.ReplaceDisk(0, withoutTag)
	expectRepair(t, author, bkv.RepairOptions{Admit: true}, nil)
	saved := PushTag(t, author, "saved", nil)

	servers.ReplaceDisk(0, withUnsavedTag)
	servers.RunMaintenanceStep()
	expectedHeads := map[string]bkv.Hash{"v1": saved, fmt.Sprintf("origin/recovered/v1-%.8s", unsaved): unsaved}
	for _, url := range servers.URLs {
		reader := servers.CloneFrom(url)
		for revision, expected := range expectedHeads {
			if actual, err := reader.Resolve(t.Context(), revision); actual != expected {
				t.Errorf("%s = %s (%v) on %s, expected %s", revision, actual, err, url, expected)
			}
		}
	}
}

// The second server has accepted another commit for the name of a saved tag, as from an entry that was in transit during its restore.
func TestSavedTagReplacesAnotherOnAStaleSecondServer(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	restoreBackups, rival := servers.TakeBackups(), servers.CloneFrom()
	other := MustReturn(rival.CreateTag(t.Context(), "v1", "origin/labb")).Commit
	MustReturn(rival.Push(t.Context(), bkv.PushOptions{Tags: true}))
	withOtherTag := servers.BackUp(1)
	restoreBackups()
	saved := MustReturn(lab.CreateTag(t.Context(), "v1", "main")).Commit
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	restoreDisk(servers, 1, withOtherTag)
	MustSucceed(os.Remove(servers.GlobFiles(1, "store-*/feeds/witness-*")[0])) // an entry in transit has none
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	if head := servers.ReadHeads(1)["tags/v1"]; head != saved {
		t.Errorf("the second server has v1 at %s, expected %s", head, saved)
	}
	servers.ExpectHeads(1, map[string]bkv.Hash{fmt.Sprintf("recovered/v1-%.8s", other): other})
}

func TestLateEndOfARepairDoesNotReturnItsBackupToService(t *testing.T) {
	servers := startRemote(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	servers.ReplaceDisk(1, "")
	var backups []string
	var lastEntry []byte
	var mutex sync.Mutex
	operator := servers.WithAppendHook(1, func(path string, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		if IsEntryAppend(path, data) {
			backups = append(backups, servers.BackUp(1))
		} else if strings.HasSuffix(path, "/state") && len(data) > commitlog.WindowSize {
			lastEntry = data
		}
		return nil
	}).CloneLazily()
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	if len(backups) == 0 || lastEntry == nil {
		t.Fatalf("the repair has appended %d copies and the last entry %x, expected both", len(backups), lastEntry)
	}
	for index, backup := range backups {
		servers.ReplaceDisk(1, backup)
		editFiles(servers, 1, "store-*/state", func(data []byte) []byte { return append(data, lastEntry...) })
		if _, err := bkv.ListRemote(t.Context(), servers.URLs[1:], servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("ListRemote of backup %d alone = %v, expected ErrCorrupt", index, err)
		}
	}
}

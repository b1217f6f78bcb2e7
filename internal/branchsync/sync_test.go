package branchsync_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSplitPairIsHealedBySync(t *testing.T) {
	remote := StartOnHTTP(t, 2)
	labs := []*bkv.Repository{remote.CloneFrom()}
	CommitRandomValues(t, labs[0], "base", 1, 10)
	ExpectPush(t, labs[0], bkv.PushSaved, nil)
	labs = append(labs, remote.CloneFrom())
	for index, lab := range labs {
		remote.Servers[index].Close()
		CommitRandomValues(t, lab, fmt.Sprint("lab", index), 1, 10)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		remote.RestartServer(index)
	}
	if listing := MustReturn(bkv.ListRemote(t.Context(), remote.URLs, remote.Options.Remote)); listing.Branches[0].SplitCommit.IsZero() {
		t.Errorf("listing = %+v, expected a split", listing)
	}
	healed := MustReturn(labs[0].Pull(t.Context(), bkv.PullOptions{})).Commit
	if result := MustReturn(labs[1].Sync(t.Context(), bkv.SyncOptions{})); result.Merge.Commit != healed {
		t.Errorf("the two machines healed the split as %s and %s", healed, result.Merge.Commit)
	}
	remote.ExpectOnEachServer(labs[0], "main")
}

// runDuringTransfer calls action once, from the first transfer of repository for which isDue returns true.
func runDuringTransfer(repository *bkv.Repository, isDue func() bool, action func()) {
	var once sync.Once
	GetOptions(repository).Remote.OnProgress = func(int64, int64) {
		if isDue() {
			once.Do(action)
		}
	}
}

// startDivergedClones returns a clone with an unsaved commit, which lacks the newest commit of writer.
func startDivergedClones(t *testing.T) (clone, writer *bkv.Repository) {
	remote := StartOnHTTP(t, 1)
	writer = remote.CloneFrom()
	CommitKey(t, writer, "base", "1")
	MustReturn(writer.Push(t.Context(), bkv.PushOptions{}))
	clone = remote.CloneFrom()
	CommitKey(t, clone, "local", "1")
	CommitKey(t, writer, "remote", "1")
	MustReturn(writer.Push(t.Context(), bkv.PushOptions{}))
	return clone, writer
}

func TestSwitchDuringFetchMergesIntoNoBranch(t *testing.T) {
	for name, run := range map[string]func(*bkv.Repository) error{
		"pull": func(repository *bkv.Repository) error {
			_, err := repository.Pull(t.Context(), bkv.PullOptions{})
			return err
		},
		"sync": func(repository *bkv.Repository) error {
			_, err := repository.Sync(t.Context(), bkv.SyncOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			clone, _ := startDivergedClones(t)
			expected := MustReturn(clone.CreateBranch(t.Context(), "release", "main")).Commit
			runDuringTransfer(clone, func() bool { return true }, func() {
				MustReturn(clone.Switch(t.Context(), "release"))
			})
			if err := run(clone); !errors.Is(err, bkv.ErrInvalid) {
				t.Errorf("error = %v, expected ErrInvalid", err)
			}
			for _, branch := range MustReturn(clone.ListBranches()) {
				if branch.Commit != expected {
					t.Errorf("branch %s has moved", branch.Name)
				}
			}
		})
	}
}

func TestConflictedSyncKeepsCommitMadeOnItsMerge(t *testing.T) {
	clone, writer := startDivergedClones(t)
	hasMerged := func() bool { return len(MustReturn(clone.ReadCommit(t.Context(), "main")).Parents) == 2 }
	var expected bkv.Hash
	runDuringTransfer(clone, hasMerged, func() {
		expected = CommitKey(t, clone, "late", "1")
		CommitKey(t, writer, "local", "2")
		MustReturn(writer.Push(t.Context(), bkv.PushOptions{}))
	})
	_, err := clone.Sync(t.Context(), bkv.SyncOptions{})
	if err == nil || errors.Is(err, bkv.ErrConflict) || !strings.Contains(err.Error(), "of an earlier round") {
		t.Errorf("error = %v, expected one of no class that mentions the earlier merge", err)
	}
	if _, err := clone.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
		t.Errorf("the next sync returned %v, expected ErrConflict", err)
	}
	if head := MustReturn(clone.Resolve(t.Context(), "main")); head != expected {
		t.Errorf("main = %s, expected %s", head, expected)
	}
}

func TestInapplicableMergeOptionsAreRefused(t *testing.T) {
	clone, _ := startDivergedClones(t)
	excluding := bkv.MergeOptions{Exclude: []string{"origin/main"}}
	_, syncErr := clone.Sync(t.Context(), bkv.SyncOptions{Merge: excluding})
	_, revertErr := clone.Revert(t.Context(), "main", bkv.PickOptions{MergeOptions: excluding})
	_, pickErr := clone.CherryPick(t.Context(), "main", bkv.PickOptions{MergeOptions: bkv.MergeOptions{FastForwardOnly: true}})
	for method, err := range map[string]error{"Sync": syncErr, "Revert": revertErr, "CherryPick": pickErr} {
		if !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("%s: error = %v, expected ErrInvalid", method, err)
		}
	}
}

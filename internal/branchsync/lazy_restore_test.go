package branchsync_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// lazyFleet is a pair with lazy clones, of which the first is the analyst's. Each has only the values that it has written.
type lazyFleet struct {
	*Remote
	clones   []*bkv.Repository
	branches []string
	// keysByBranch are those that each branch has saved.
	keysByBranch map[string][]string
}

func (f *lazyFleet) saveKey(index int, key string) {
	CommitKey(f.T, f.clones[index], key, GetTestValue(key))
	MustReturn(f.clones[index].Sync(f.T.Context(), bkv.SyncOptions{}))
	f.keysByBranch[f.branches[index]] = append(f.keysByBranch[f.branches[index]], key)
}

func (f *lazyFleet) mergeBranch(index int, branch string) {
	MustReturn(f.clones[index].Pull(f.T.Context(), bkv.PullOptions{Branch: branch}))
	MustReturn(f.clones[index].Sync(f.T.Context(), bkv.SyncOptions{}))
	f.keysByBranch[f.branches[index]] = sliceutil.RemoveDuplicates(slices.Concat(f.keysByBranch[f.branches[index]], f.keysByBranch[branch]))
}

// syncUntilSaved syncs the clones in turn until all succeed, and returns the number of failed syncs.
func (f *lazyFleet) syncUntilSaved(maxRoundCount int) (failureCount int) {
	for roundCount := 1; ; roundCount++ {
		var errs []error
		for _, clone := range f.clones {
			if _, err := clone.Sync(f.T.Context(), bkv.SyncOptions{}); errors.Is(err, bkv.ErrCorrupt) {
				errs = append(errs, err)
			} else {
				MustSucceed(err)
			}
		}
		if failureCount += len(errs); len(errs) == 0 {
			return failureCount
		} else if roundCount == maxRoundCount {
			f.T.Fatalf("the syncs still fail after %d rounds: %v", roundCount, errors.Join(errs...))
		}
	}
}

func TestFailedSyncMovesNoBranchToACommitThatWasNeverItsHead(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	operator := servers.CloneFrom()
	saved := SaveNewCommit(t, operator, "base")
	restoreBackups, lab, analyst := servers.TakeBackups(), servers.CloneLazily(), servers.CloneLazily()
	MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
	SaveNewCommit(t, lab, "result")
	draft := CommitKey(t, analyst, "calibration", "draft")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab"}))
	SaveNewCommit(t, analyst, "final")
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{Admit: AnnounceReplacements(operator, bkv.DefaultRemote)}, nil)
	for range 2 {
		if _, err := analyst.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("Sync = %v, expected ErrCorrupt", err)
		}
	}
	expected := map[string]bkv.Hash{"heads/main": saved, fmt.Sprintf("heads/recovered/main-%.8s", draft): draft}
	if heads := servers.ReadHeads(0); !maps.Equal(heads, expected) {
		t.Errorf("the server has the heads %v, expected %v", heads, expected)
	}
}

func TestSyncsOfLazyClonesRestoreTheirInterleavedCommits(t *testing.T) {
	const stepCount = 6
	for seed := range uint64(12) {
		isShared, procedure := seed%2 != 0, []string{"restore", "rebuild at other URLs", "restore with a lazy admission"}[seed%3]
		t.Run(fmt.Sprintf("seed=%d,isShared=%t,%s", seed, isShared, procedure), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			fleet := &lazyFleet{Remote: StartOnHTTP(t, 2), branches: []string{"main", "lab/1", "lab/2"}, keysByBranch: map[string][]string{}}
			if isShared {
				fleet.branches = []string{"main", "main", "main"}
			}
			operator := fleet.CloneFrom()
			SaveNewCommit(t, operator, "base")
			restoreBackups, rebuilt := fleet.TakeBackups(), StartOnHTTP(t, 2)
			MustReturn(bkv.CopyRemote(t.Context(), fleet.URLs, rebuilt.URLs, bkv.CopyOptions{Replace: true}, fleet.Options.Remote))
			for _, branch := range fleet.branches {
				fleet.clones = append(fleet.clones, fleet.CloneLazily())
				if branch != "main" {
					MustSucceed(SwitchTo(t.Context(), fleet.clones[len(fleet.clones)-1], branch, "main"))
				}
			}
			for step := range stepCount {
				index := (step + random.IntN(2)) % len(fleet.clones)
				if fleet.saveKey(index, GetTestKey("result", step)); index > 0 {
					fleet.mergeBranch(0, fleet.branches[index])
					fleet.mergeBranch(index, "main")
				}
			}
			for index, clone := range fleet.clones {
				key := GetTestKey("unsaved", index)
				CommitKey(t, clone, key, GetTestValue(key))
				fleet.keysByBranch[fleet.branches[index]] = append(fleet.keysByBranch[fleet.branches[index]], key)
			}

			servers := fleet.Remote
			switch procedure {
			case "rebuild at other URLs":
				servers = rebuilt
				for _, clone := range fleet.clones {
					MustSucceed(clone.SetRemoteURLs(t.Context(), bkv.DefaultRemote, rebuilt.URLs...))
				}
			case "restore":
				restoreBackups()
				ExpectRepair(t, operator, bkv.RepairOptions{Admit: AnnounceReplacements(operator, bkv.DefaultRemote)}, nil)
			default: // That clone knows the lost heads, which keep both servers out of service.
				operator = fleet.CloneLazily()
				restoreBackups()
				ExpectRepair(t, operator, bkv.RepairOptions{Admit: AnnounceReplacements(operator, bkv.DefaultRemote)}, bkv.ErrCorrupt)
				for index := 0; fleet.GetHealth(0) == bkv.ServerLost; index++ {
					if index == 2*stepCount*len(fleet.clones) {
						t.Fatalf("the servers are out of service after %d steps", index)
					}
					MustSucceed(RunMaintenanceStep(t.Context(), fleet.clones[index%len(fleet.clones)]))
				}
			}
			if seed >= 6 { // Each sync of that branch must now merge first.
				SaveNewCommit(t, servers.CloneLazily(), "newcomer")
			}
			if fleet.syncUntilSaved(2*stepCount) == 0 && procedure != "restore with a lazy admission" {
				t.Error("no sync has failed, so no clone has depended on another")
			}
			reader := servers.CloneFrom()
			for branch, keys := range fleet.keysByBranch {
				for _, key := range keys {
					ExpectValue(t, reader, "origin/"+branch, key, GetTestValue(key))
				}
			}
			servers.ExpectOnEachServer(reader, "main")
		})
	}
}

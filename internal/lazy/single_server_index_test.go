package lazy_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func startIndexedSingleServer(t *testing.T) *Remote {
	servers := NewLocal(t, 1)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryObjectCount = 1 })
	return servers
}

func TestMergeOnASingleServerNeedsNoHistory(t *testing.T) {
	t.Parallel()
	ctx, servers, dryRun := t.Context(), startIndexedSingleServer(t), bkv.MergeOptions{}
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "base")
	for day := range 25 {
		pushFleetDay(t, author, day)
	}
	MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	dryRun.DryRun = true
	clone, expected := servers.OpenClone(true), MustReturn(author.Merge(ctx, fleetBranches, dryRun)).Commit
	if result := MustReturn(clone.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: dryRun})); result.Commit != expected || hasOldHistory(t, clone, author) {
		t.Errorf("the merge is %s, expected %s; hasOldHistory is %v", result.Commit, expected, hasOldHistory(t, clone, author))
	}
}

func TestKeyIndexOfASingleServerAgreesWithAPlainWalk(t *testing.T) {
	t.Parallel()
	f := &keyFleet{Remote: startIndexedSingleServer(t), t: t, random: rand.New(rand.NewPCG(0, 7)), clock: time.Unix(1_800_000_000, 0)}
	f.author = f.CloneFrom()
	CommitKey(t, f.author, bkv.RulesKey, "[[rule]]\npattern='tables/*'\nmerge='csv'\nkey='id'\n")
	for _, branch := range fleetBranches {
		MustReturn(f.author.CreateBranch(t.Context(), branch, "main"))
	}
	f.pushSteps(150)
	f.rebuildIndexes()
	f.expectAnswers("current indexes", false)
	for range 3 {
		f.compareAnswers(f.damageIndex(0))
	}
}

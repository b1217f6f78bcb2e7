package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Each seed has destroyed every copy of some values, tree nodes, commits or whole slices, and has accepted the loss.
func TestAcceptedLossesAreCarriedOver(t *testing.T) {
	var names []string
	for seed := range lossFixtureCount {
		names = append(names, fmt.Sprint("loss-", seed))
	}
	forEachFixture(t, names, func(t *testing.T, name string) {
		openFixtureStage(t, name, "corrupt").expectRefusal(repairAdvice)
		f := openFixture(t, name)
		f.completeUpgrade()
		f.expectOldContent()
		operator := f.openOperator()
		if len(f.URLs) == 2 {
			f.ReplaceDisk(0, "")
		}
		ExpectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
		f.expectOldContent()
		result, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
		for _, problem := range result.Problems {
			if !strings.Contains(problem.Message, "accepted loss") {
				t.Errorf("verify = %v with the problem %+v, expected only accepted losses", err, problem)
			}
		}
		SaveNewCommit(t, f.OpenClone(false), "later/")
	})
}

// A push has restored a lost value in a slice that no move reaches, and the list still names the value.
func TestRestoredValueOutlivesTheOldFiles(t *testing.T) {
	forEachFixture(t, []string{"found-value-1", "found-value-2"}, func(t *testing.T, name string) {
		f := openFixture(t, name)
		MustSucceed(f.upgrade())
		MustSucceed(f.upgradeWith(bkv.ConvertOptions{DeleteOldFiles: true}))
		MustReturn(f.openOperator().CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
		for _, isLazy := range []bool{false, true} {
			ExpectValue(t, f.OpenClone(isLazy), f.Heads[0].String(), "restored", generateText(7, 400))
		}
	})
}

func TestUnlistedAcceptedLossIsRefusedBeforeAnyChange(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-single")
	MustSucceed(os.Mkdir(filepath.Join(f.Roots[0], "packs", "accepted-loss"), 0o777))
	if f.expectRefusal("--accept-loss"); len(f.GlobFiles(0, "store-*")) > 0 {
		t.Error("the refused upgrade has created a store directory")
	}
}

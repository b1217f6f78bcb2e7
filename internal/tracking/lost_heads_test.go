package tracking_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncPushesBackALostHeadWhoseKnownRefAPushHasReplaced(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		runOnSimulatedClock(t, fmt.Sprint("serverCount=", serverCount), serverCount, func(t *testing.T, servers *Remote) {
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			MustSucceed(SwitchTo(t.Context(), lab, "side"))
			SaveNewCommit(t, lab, "second")
			operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			lost := SaveNewCommit(t, lab, "third")
			restoreBackups()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

			// The push of main builds on both known refs, so it reads both again.
			MustSucceed(SwitchTo(t.Context(), lab, "main"))
			MustReturn(lab.Merge(t.Context(), []string{"side"}, bkv.MergeOptions{}))
			CommitKey(t, lab, "fourth", "value")
			syncBranch(t, lab)
			MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
			ExpectRevision(t, operator, "origin/side", lost)
			if err := verifyRemote(t, lab); err != nil {
				t.Errorf("verify: %v", err)
			}
		})
	}
}

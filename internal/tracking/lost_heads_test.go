package tracking_test

import (
	"errors"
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

func TestLazyCloneRestoresASavedHeadAfterItsPushHasFailed(t *testing.T) {
	for _, fetchesFirst := range []bool{false, true} {
		runOnSimulatedClock(t, fmt.Sprint("fetchesFirst=", fetchesFirst), 2, func(t *testing.T, servers *Remote) {
			full := servers.CloneFrom()
			SaveNewCommit(t, full, "old")
			operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			CommitRandomValues(t, full, "parent", 1, UnsavedValueSize)
			MustReturn(full.Push(t.Context(), bkv.PushOptions{}))
			lab := servers.CloneLazily()
			saved := SaveNewCommit(t, lab, "saved")
			restoreBackups()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			CommitKey(t, lab, "next", "value")
			if _, err := lab.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("Push = %v, expected ErrCorrupt", err)
			}
			if fetchesFirst {
				if _, err := lab.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("Fetch = %v, expected ErrCorrupt", err)
				}
			}
			ExpectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
			ExpectRepair(t, full, bkv.RepairOptions{}, nil)
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			ExpectRevision(t, servers.CloneFrom(), "origin/main", saved)
		})
	}
}

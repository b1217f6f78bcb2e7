package losstest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// cloneOnOwnBranch returns a clone that has synced the new branch lab.
func cloneOnOwnBranch(t *testing.T, servers *Remote, isLazy bool) *bkv.Repository {
	lab := servers.NewClone(t, isLazy)
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	CommitKey(t, lab, "lab/key", "first")
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	return lab
}

func TestSyncOfAnIntactBranchAfterTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	for _, test := range []struct {
		name            string
		lostCommits     []string
		expectedHead    string
		replacedIndexes []int
		// hasSideBranch puts a branch at the parent of the lost commit, which then gets no recovered branch.
		hasSideBranch bool
	}{
		{"ancestor", []string{"third"}, "sixth", nil, true},
		{"ancestor and head", []string{"third", "sixth"}, "fifth", nil, true},
		{"ancestor and head, then the first server", []string{"third", "sixth"}, "fifth", []int{0}, true},
		{"ancestor and head, then both servers", []string{"third", "sixth"}, "fifth", []int{0, 1}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				servers := startRemote(t, 2)
				writer := servers.CloneFrom()
				pushVersions(t, writer, "first")
				lab := cloneOnOwnBranch(t, servers, isLazy)
				commits := pushVersions(t, writer, "second", "third", "fourth", "fifth", "sixth")
				if test.hasSideBranch {
					MustSucceed(SwitchTo(t.Context(), writer, "side", commits["second"].String()))
					ExpectPush(t, writer, bkv.PushSaved, nil)
				}
				for _, name := range test.lostCommits {
					corruptObject(servers, commits[name], 0, 1)
				}
				acceptLoss(servers)
				for _, index := range test.replacedIndexes {
					servers.ReplaceDisk(index, "")
					expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
				}
				recovered := listRecoveredHeads(servers)

				checkResult := func(operation string, err error) {
					if err != nil {
						t.Fatalf("%s = %v, expected no error", operation, err)
					}
				}
				for _, value := range []string{"second", "third"} {
					head := CommitKey(t, lab, "lab/key", value)
					_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
					checkResult("Sync", err)
					ExpectRevision(t, servers.CloneLazily(), "origin/lab", head)
				}
				statuses, err := lab.GetRemoteStatus(t.Context(), "")
				isUnhealthy := func(status bkv.ServerStatus) bool { return status.Health != bkv.ServerHealthy }
				if err != nil || slices.ContainsFunc(statuses, isUnhealthy) {
					t.Errorf("status = %+v, %v; expected healthy servers", statuses, err)
				}
				if heads := listRecoveredHeads(servers); !slices.Equal(heads, recovered) {
					t.Errorf("the recovered branches are at %v, expected %v", heads, recovered)
				}
				_, err = lab.Repair(t.Context(), bkv.RepairOptions{AcceptLoss: true})
				checkResult("Repair", err)
				ExpectRevision(t, servers.CloneLazily(), "origin/main", commits[test.expectedHead])
			})
		})
	}
}

func TestLostCommitInTheHistoryOfARefDoesNotHideItsLostHead(t *testing.T) {
	servers := startRemote(t, 2)
	pushVersions(t, servers.CloneFrom(), "first")
	restoreBackups := servers.TakeBackups()
	lostHead := pushVersions(t, servers.CloneFrom(), "lost head")["lost head"]
	lab := cloneOnOwnBranch(t, servers, false)
	restoreBackups(0, 1)
	commits := pushVersions(t, servers.CloneFrom(), "second", "third", "fourth", "fifth")
	corruptObject(servers, commits["fourth"], 0, 1)
	acceptLoss(servers)

	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Errorf("Sync = %v, expected no error", err)
	}
	ExpectRevision(t, servers.CloneFrom(), fmt.Sprintf("origin/recovered/main-%.8s", lostHead), lostHead)
}

func TestSyncPushesBackALostHeadAfterTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	servers := startRemote(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := cloneOnOwnBranch(t, servers, false)
	commits := pushVersions(t, writer, "second", "third", "fourth", "fifth")
	restoreBackups := servers.TakeBackups()
	MustSucceed(SwitchTo(t.Context(), lab, "side"))
	lostHead := CommitKey(t, lab, "side", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	restoreBackups(0, 1)
	corruptObject(servers, commits["third"], 0, 1)
	acceptLoss(servers)

	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Errorf("Sync = %v, expected no error", err)
	}
	ExpectRevision(t, servers.CloneLazily(), "origin/side", lostHead)
}

func TestSyncAfterAnAcceptedLossAndTheReplacementOfBothServers(t *testing.T) {
	servers := startRemote(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := cloneOnOwnBranch(t, servers, false)
	commits := pushVersions(t, writer, "second", "third", "fourth", "fifth", "sixth")
	MustSucceed(SwitchTo(t.Context(), writer, "side", commits["second"].String()))
	ExpectPush(t, writer, bkv.PushSaved, nil)
	corruptObject(servers, commits["third"], 0, 1)
	corruptObject(servers, commits["sixth"], 0, 1)
	acceptLoss(servers)
	for index := range 2 {
		servers.ReplaceDisk(index, "")
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
	}

	_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
	if err != nil {
		t.Error(err)
	}
}

package losstest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncDoesNotPushBackAnEarlierDiscardedHead(t *testing.T) {
	servers := startRemote(t, 2)
	analyst := servers.CloneFrom()
	intact := commitVersions(t, analyst, "intact")
	earlier := commitVersions(t, analyst, "earlier")
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	commitVersions(t, lab, "lab")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	commitVersions(t, analyst, "later")
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	corruptVersion(servers, "earlier", 0, 1)
	corruptVersion(servers, "later", 0, 1)
	acceptLoss(servers)
	ExpectRevision(t, servers.CloneLazily(), "origin/main", intact)

	_, failure := reopenClone(servers, lab).Sync(t.Context(), bkv.SyncOptions{})
	if head := MustReturn(servers.CloneLazily().Resolve(t.Context(), "origin/main")); head == earlier {
		failure = fmt.Errorf("main has returned to the incomplete commit %s", head)
	}
	if failure != nil {
		t.Error(failure)
	}
}

func TestRepairDoesNotRestoreAnEarlierDiscardedHead(t *testing.T) {
	for _, test := range []struct {
		name                                      string
		isOperator, fetches, acceptsLoss, isStale bool
	}{
		{name: "operator", isOperator: true},
		{name: "repair"},
		{name: "repair of a replaced server", isStale: true},
		{name: "accept again", acceptsLoss: true},
		{name: "fetch and accept again", fetches: true, acceptsLoss: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			servers := startRemote(t, 2)
			analyst := servers.CloneFrom()
			commits := pushVersions(t, analyst, "intact", "earlier")
			lab := servers.CloneLazily()
			MustSucceed(SwitchTo(t.Context(), lab, "lab"))
			pushVersions(t, lab, "lab")
			pushVersions(t, analyst, "later")
			corruptVersion(servers, "earlier", 0, 1)
			corruptVersion(servers, "later", 0, 1)
			if lab = reopenClone(servers, lab); !test.isOperator {
				acceptLoss(servers)
			}
			if test.fetches {
				MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
			}
			if test.isStale {
				servers.ReplaceDisk(0, "")
			}

			expectRepair(t, lab, bkv.RepairOptions{AcceptLoss: test.isOperator || test.acceptsLoss}, nil)
			for index := range servers.URLs {
				if actual := servers.ReadHeads(index)["heads/main"]; actual != commits["intact"] {
					t.Errorf("main on server %d is at %s, expected %s", index, actual, commits["intact"])
				}
			}
		})
	}
}

// main has no usable ancestor, so the head is no fast-forward of its commit without keys.
func TestLazyCloneGivesADiscardedHeadNoRecoveredBranch(t *testing.T) {
	servers := startRemote(t, 2)
	writer := servers.CloneFrom()
	lost := pushVersions(t, writer, "lost")["lost"]
	MustSucceed(SwitchTo(t.Context(), writer, "lab"))
	pushVersions(t, writer, "later") // The servers keep the lost head for this branch.
	lab := servers.CloneLazily()
	corruptVersion(servers, "lost", 0, 1)
	acceptLoss(servers)

	MustReturn(reopenClone(servers, lab).Fetch(t.Context(), bkv.FetchOptions{}))
	if heads := listRecoveredHeads(servers); slices.Contains(heads, lost) {
		t.Errorf("the recovered branches have the heads %v, expected none at the incomplete commit %s", heads, lost)
	}
}

package losstest

import (
	"maps"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The intact values of the head are those of its parent, so the salvage builds the parent's lost root node again.
func TestRecoveredValuesAreReadableIfTheirRootNodeWasLost(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	first := CommitKey(t, lab, "intact", getVersion("intact"))
	CommitKey(t, lab, "lost", getVersion("lost"))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptObject(servers, MustReturn(object.ReadCommit(t.Context(), GetStore(lab), first)).Tree, 0, 1)
	corruptVersion(servers, "lost", 0, 1)

	acceptLoss(servers)
	heads := listRecoveredHeads(servers)
	if len(heads) != 1 {
		t.Fatalf("the recovered branches are at %v, expected one", heads)
	}
	expectValuesOnEachServer(servers, heads[0].String(), map[string]string{"intact": getVersion("intact")})
}

// The operator's clone has fetched an incomplete commit, to which only a lost one leads from the head.
func TestAcceptedLossRestoresNoTrackedHeadThatItsBranchHasKept(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "first", "incomplete")
	operator := servers.CloneLazily()
	commits := pushVersions(t, lab, "intact", "lost", "head")
	corruptVersion(servers, "incomplete", 0)
	corruptObject(servers, commits["lost"], 0)
	servers.ReplaceDisk(1, "")

	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	if heads := listRecoveredHeads(servers); !slices.Equal(heads, []bkv.Hash{commits["intact"]}) {
		t.Errorf("the recovered branches are at %v, expected %s", heads, commits["intact"])
	}
	if first, second := servers.ReadHeads(0), servers.ReadHeads(1); !maps.Equal(first, second) {
		t.Errorf("the servers have the heads %v and %v, expected equal ones", first, second)
	}
}

// A clone can push a discarded head back under another name. The repair runs a closure check, since its clone has one lost value.
func TestRepairWithoutAcceptanceMovesNoIncompleteHeadBack(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "found")
	finder := servers.CloneFrom()
	commits := pushVersions(t, lab, "intact", "lost")
	corruptVersion(servers, "found", 0)
	corruptVersion(servers, "lost", 0)
	acceptLoss(servers)
	appendMove(servers, 0, "heads/kept", func(move *commitlog.Move) { move.Head, move.Generation = commits["lost"], move.Generation+1 })

	expectRepair(t, finder, bkv.RepairOptions{}, nil)
	if head := servers.ReadHeads(0)["heads/kept"]; head != commits["lost"] {
		t.Errorf("the branch kept has moved to %s, expected %s", head, commits["lost"])
	}
}

package losstest

import (
	"os"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestNewBranchIsPushedAfterTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	servers := startRemote(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := servers.CloneFrom()
	commits := pushVersions(t, writer, "second", "third", "fourth", "fifth")
	corruptObject(servers, commits["third"], 0, 1)
	acceptLoss(servers)

	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	CommitKey(t, lab, "lab/key", "first")
	_, err := lab.Push(t.Context(), bkv.PushOptions{})
	if err != nil {
		t.Error(err)
	}
}

func TestNewBranchIsPushedAfterTheAcceptedLossOfAPack(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "first")
	oldPaths := servers.GlobFiles(0, "packs/*.*")
	pushVersions(t, servers.CloneFrom(), "lost")
	lostPaths := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.*"), func(path string) bool { return slices.Contains(oldPaths, path) })
	pushVersions(t, servers.CloneFrom(), "third", "fourth", "fifth")
	for _, path := range lostPaths {
		MustSucceed(os.Remove(path))
	}
	acceptLoss(servers)

	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	CommitKey(t, lab, "lab/key", "first")
	ExpectPush(t, lab, bkv.PushSaved, nil)
}

// The clone has deferred the history of main, so it cannot tell at first that the servers have the start of its branch.
func TestLazyCloneBranchesOffAnOldCommitAfterALostRootNode(t *testing.T) {
	servers := startRemote(t, 1)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.EagerHistory = 1 })
	writer := servers.CloneFrom()
	incomplete := pushVersions(t, writer, "first", "incomplete")["incomplete"]
	MustSucceed(SwitchTo(t.Context(), writer, "side"))
	side := SaveNewCommit(t, writer, "side") // The upload then begins with the child of the incomplete commit.
	MustReturn(writer.Switch(t.Context(), "main"))
	commits := pushVersions(t, writer, "second", "start", "fourth", "fifth", "sixth")
	corruptRootNode(servers, writer, incomplete)
	acceptLoss(servers)
	PushLongHistory(t, writer)

	lab := servers.CloneLazily()
	MustSucceed(GetStore(lab).EnsureHistory(t.Context(), commits["start"], side))
	MustSucceed(SwitchTo(t.Context(), lab, "lab", commits["start"].String()))
	CommitKey(t, lab, "note", "text")
	if GetStore(lab).Graph.Contains(MustReturn(writer.Resolve(t.Context(), "main"))) {
		t.Fatal("the clone has not deferred the history of main")
	}
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	ExpectValue(t, servers.CloneFrom(), "origin/lab", "note", "text")
}

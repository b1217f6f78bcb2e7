package branchsync_test

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A watcher imports while it syncs, so a saved commit can be newer than the fetch of the sync that saves it.
func TestSyncSavesCommitMadeAfterItsFetchAndKeepsConcurrentPush(t *testing.T) {
	clone, writer := startDivergedClones(t)
	fetched := MustReturn(writer.Resolve(t.Context(), "main"))
	var imported bkv.Hash
	runDuringTransfer(clone, func() bool { return true }, func() {
		CommitKey(t, writer, "pushed", "1")
		ExpectPush(t, writer, bkv.PushSaved, nil)
		imported = CommitKey(t, clone, "imported", "1")
	})
	MustReturn(clone.Sync(t.Context(), bkv.SyncOptions{}))
	parents := MustReturn(clone.ReadCommit(t.Context(), "main")).Parents
	if len(parents) != 2 || !slices.Contains(parents, fetched) || !slices.Contains(parents, imported) {
		t.Errorf("parents of main = %v, expected the fetched head %s and the imported commit %s", parents, fetched, imported)
	}
	if status := MustReturn(clone.GetStatus(t.Context(), "")); !status.IsSaved {
		t.Errorf("status = %+v, expected IsSaved", status)
	}
	for _, repository := range []*bkv.Repository{writer, clone} {
		MustReturn(repository.Pull(t.Context(), bkv.PullOptions{}))
		ExpectValue(t, repository, "main", "pushed", "1")
		ExpectValue(t, repository, "main", "imported", "1")
	}
}

package branchsync_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncThatASwitchEndsUndoesItsEarlierMerge(t *testing.T) {
	clone, writer := startDivergedClones(t)
	expected := MustReturn(clone.CreateBranch(t.Context(), "release", "main")).Commit
	hasMerged := func() bool { return len(MustReturn(clone.ReadCommit(t.Context(), "main")).Parents) == 2 }
	runDuringTransfer(clone, hasMerged, func() {
		MustReturn(clone.Switch(t.Context(), "release"))
		CommitKey(t, writer, "local", "2")
		MustReturn(writer.Push(t.Context(), bkv.PushOptions{}))
	})
	if _, err := clone.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("error = %v, expected ErrInvalid", err)
	}
	ExpectRevision(t, clone, "main", expected)
}

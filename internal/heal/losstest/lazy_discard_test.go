package losstest

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The collection frees the tree nodes of the unsaved commit's parent, without which a walk cannot tell what that commit adds.
func TestLazyRepairDiscardsNoValueOfAnUnsavedCommit(t *testing.T) {
	servers := StartOnHTTP(t, 2)
	author, value := servers.NewClone(t, false), drawIncompressibleValue()
	CommitKeys(t, author, "m", 0, 5000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	lab := servers.NewClone(t, true)
	CommitKey(t, lab, GetTestKey("m", 2500)+"x", value)
	CommitKey(t, author, GetTestKey("m", 4999), "new")
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
	MustReturn(lab.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
	CorruptValue(t, MustReturn(filepath.Glob(GetStoreDirectory(lab)+"/packs/*")), value)
	ExpectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
}

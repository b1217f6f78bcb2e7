package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Only the restored server has the unsaved head, so no listing shows that it loses the upload after its heads were checked.
func TestUnsavedHeadThatIsLostDuringAReturnGetsNoBranch(t *testing.T) {
	servers := startRemote(t, 2)
	var saved bkv.Hash
	unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) { saved = SaveNewCommit(t, lab, "saved") })
	oldPaths := servers.GlobFiles(0, "packs/*.data")
	CommitKey(t, unaware, "offset", "unsaved")
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	newPaths := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.data"), func(path string) bool { return slices.Contains(oldPaths, path) })
	loseUpload := sync.OnceFunc(func() {
		for _, path := range MustReturn(filepath.Glob(strings.TrimSuffix(newPaths[0], "data") + "*")) {
			MustSucceed(os.Remove(path))
		}
	})
	operator := createEmptyClone(withWriteHook(servers, 0, func(_, path string, write func() error) error {
		if filepath.Base(path) == "return" {
			loseUpload()
		}
		return write()
	}))
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	for index := range 2 {
		if heads := servers.ReadHeads(index); len(heads) != 1 || heads["heads/main"] != saved {
			t.Errorf("server %d has the heads %v, expected only main at %.8s", index, heads, saved)
		}
	}
	MustReturn(operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))
}

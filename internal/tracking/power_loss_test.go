package tracking_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestSavedTagIsRestoredAfterAPowerLossOfItsClone(t *testing.T) {
	for seed := range 16 {
		serverCount, laterPushCount := 1+seed%2, seed/2%4
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, disk := StartLocal(t, serverCount), vfs.NewMemory()
			operator := servers.CloneFrom()
			SaveNewCommit(t, operator, "base")
			servers.Options = WithFileSystem(servers.Options, disk)
			lab, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			PushTag(t, lab, "saved", nil)
			for index := range laterPushCount {
				SaveNewCommit(t, lab, fmt.Sprint("later", index))
			}
			options := WithFileSystem(servers.Options, disk.Crash(rand.New(rand.NewPCG(uint64(seed), 1))))
			restarted := MustReturn(bkv.Open(filepath.Dir(GetStoreDirectory(lab)), options))
			restoreBackups()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			MustReturn(restarted.Fetch(t.Context(), bkv.FetchOptions{}))
			MustSucceed(restarted.Close())
			if len(MustReturn(operator.ListRemote(t.Context(), "")).Tags) == 0 {
				t.Error("the saved tag is not pushed back")
			}
		})
	}
}

func TestSavedTagIsRestoredAfterItsStateFilesAreTorn(t *testing.T) {
	servers := StartLocal(t, 2)
	servers.Options = WithFileSystem(servers.Options, nil) // The test edits the clone's files.
	lab := servers.OpenClone(false, "main")
	SaveNewCommit(t, lab, "base")
	operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
	saved := PushTag(t, lab, "saved", nil)
	paths := MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(lab), "files", "replica-*")))
	syncedCopies := map[string]string{}
	for _, path := range paths {
		if strings.HasSuffix(path, "-synced.data") {
			syncedCopies[path] = string(MustReturn(os.ReadFile(path)))
		}
	}
	if len(syncedCopies) == 0 || len(syncedCopies) == len(paths) {
		t.Fatalf("the state files are %q, expected a synced copy and another", paths)
	}
	SaveNewCommit(t, lab, "later")
	for _, path := range paths {
		if content, isCopy := syncedCopies[path]; !isCopy {
			MustSucceed(os.Truncate(path, 40))
		} else if string(MustReturn(os.ReadFile(path))) != content {
			t.Errorf("a push without a tag has replaced %s", path)
		}
	}
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	ExpectRevision(t, servers.CloneFrom(), "v1", saved)
}

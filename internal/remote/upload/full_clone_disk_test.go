package upload_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestLargePushIsSavedAlthoughTheCloneCannotStoreItsProgress(t *testing.T) {
	servers, disk := StartLocal(t, 2).UseSmallPacks(), vfs.NewMemory()
	servers.Options = WithFileSystem(servers.Options, disk)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "run", 200, 10_000)
	disk.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && strings.Contains(path, "server-") {
			return syscall.ENOSPC
		}
		return nil
	})
	ExpectPush(t, lab, bkv.PushSaved, nil)
	disk.SetFaultHook(nil)
	servers.ExpectSaved(lab)
}

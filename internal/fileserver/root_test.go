package fileserver

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
	"github.com/cuvela/bkv/internal/vfs"
)

func TestCreatedRootSurvivesAPowerLoss(t *testing.T) {
	disk, root := vfs.NewMemory(), filepath.Join(t.TempDir(), "new", "root")
	MustSucceed(t, createRoot(disk, root))
	_, err := disk.Crash(nil).ListDirectory(root)
	MustSucceed(t, err)
}

func TestOnlyTheOwnerCanEnterACreatedRoot(t *testing.T) {
	root := filepath.Join(t.TempDir(), "root")
	MustSucceed(t, createRoot(vfs.OS, root))
	info, err := os.Stat(root)
	if MustSucceed(t, err); info.Mode().Perm() != 0o700 && runtime.GOOS != "windows" {
		t.Errorf("the root has the mode %v, expected 0700", info.Mode())
	}
}

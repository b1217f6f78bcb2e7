package fileserver

import (
	"path/filepath"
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

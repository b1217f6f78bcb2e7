package bkv

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

func TestParentsOfANewRemoteSurviveAPowerLoss(t *testing.T) {
	disk, parent := vfs.NewMemory(), filepath.Join(t.TempDir(), "offsite", "bkv")
	createParentDirectories(disk, []string{filepath.Join(parent, "results")})
	if _, err := disk.Crash(nil).ListDirectory(parent); err != nil {
		t.Error(err)
	}
}

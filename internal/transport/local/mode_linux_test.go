package local

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

func TestNewRootIsPrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "remote")
	transporttest.MustSucceed(t, New(directory, transport.Options{}).Mkdir(t.Context(), "."))
	info, err := os.Stat(directory)
	transporttest.MustSucceed(t, err)
	if mode := info.Mode().Perm(); mode != 0o700 {
		t.Errorf("the root has the mode %04o, expected 0700", mode)
	}
}

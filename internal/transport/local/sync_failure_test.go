package local

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestOnlyTheMarkerIsStreamedAfterAFailedSync(t *testing.T) {
	ctx, storage := t.Context(), New(t.TempDir(), transport.Options{})
	storage.syncer.fsync = func(*os.File) error { return syscall.EIO }
	ExpectError(t, storage.Append(ctx, "file", []byte("a")), ErrSyncFailed)
	for name, isExpected := range map[string]bool{"other": false, transport.SyncFailureName: true} {
		ExpectError(t, storage.AppendFrom(ctx, name, strings.NewReader("b")), ErrSyncFailed)
		if _, err := storage.Stat(ctx, name); (err == nil) != isExpected {
			t.Errorf("the stat of %q returned %v, expected the existence to be %v", name, err, isExpected)
		}
	}
}

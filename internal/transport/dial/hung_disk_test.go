package dial

import (
	"context"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// OnReceive runs inside each operation of a local path, so blocking it models a system call that hangs.
func TestOperationOnAHungLocalDiskEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	isDiskResponding := make(chan struct{})
	storage, err := Open(t.TempDir(), transport.Options{OnReceive: func(int) {
		cancel()
		<-isDiskResponding
	}})
	MustSucceed(t, err)
	ExpectError(t, storage.Append(ctx, "file", []byte("data")), context.Canceled)
	close(isDiskResponding)
	MustSucceed(t, storage.Close())
}

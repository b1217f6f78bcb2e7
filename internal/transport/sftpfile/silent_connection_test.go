package sftpfile

import (
	"context"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// The appends exceed the SSH window, so the session's writer is blocked when each of them is cancelled.
func TestBlockedAppendOnASilentConnectionCanBeCancelled(t *testing.T) {
	t.Parallel()
	proxy := mustStartProxy(t, sshtest.ProxyConfig{})
	client := mustOpen(t, proxy.Endpoint, t.TempDir(), nil)
	MustSucceed(t, statRoot(t.Context(), client))
	proxy.DropTraffic()
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		ExpectError(t, client.Append(ctx, "file", make([]byte, 4<<20)), context.DeadlineExceeded)
		cancel()
	}
	MustSucceed(t, client.Close())
}

//go:build unix

package agent

import (
	"testing"

	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// The connection is suspect throughout the upload, since the proxy needs a second for each SSH packet.
func TestRejectedLoginDoesNotReplaceASlowConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startSlowProxy()
	client := f.newClient()
	MustSucceed(t, client.Mkdir(t.Context(), "directory"))
	f.withdrawKey()
	MustSucceed(t, client.Append(t.Context(), "file", make([]byte, 48<<10)))
}

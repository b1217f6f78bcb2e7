//go:build unix

package agent

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestAppendWithoutAReplyOutlivesItsCommand(t *testing.T) {
	t.Parallel()
	const commandCount = 20
	f := newFixture(t)
	agent, _ := f.startAgent()
	for range commandCount {
		pool := f.newPool(f.proxy.GetOptions())
		opened := f.openTransport(pool, Foreground)
		// The reply to the first would be an error.
		for _, path := range []string{"absent/file", "file"} {
			_, err := transport.SendPipeline(t.Context(), opened, []transport.Request{
				{Operation: transport.OperationAppend, Path: path, Data: []byte{1}, IsUnsynced: true, SkipsReply: true},
			})
			MustSucceed(t, err)
		}
		opened.Close()
		pool.Close()
		f.waitUntilIdle(agent, 1)
	}
	location, err := url.Parse(f.url)
	MustSucceed(t, err)
	f.waitUntil("every append has arrived", func() bool {
		info, err := os.Stat(filepath.Join(location.Path, "file"))
		return err == nil && info.Size() == commandCount
	})
	f.expectLoginCount(1)
}

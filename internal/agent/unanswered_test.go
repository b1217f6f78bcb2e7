//go:build unix

package agent

import (
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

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

func TestAgentsOwnAppendNeedsNoReplyAndPrecedesItsNextRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount, f.limits.drainTimeout, f.limits.slowLoginTime = getDefaultLimits().keptCount, time.Hour, time.Hour
	agent, _ := f.startAgent()
	f.waitUntilIdle(agent, 2)
	agent.mutex.Lock()
	for _, c := range agent.connections {
		c.channel.RoundTripTime = time.Hour
	}
	agent.mutex.Unlock()
	first := f.openTransport(agent, Foreground)
	MustSucceed(t, first.Mkdir(t.Context(), "directory"))

	f.proxy.Pause()
	resume := sync.OnceFunc(f.proxy.Resume)
	defer resume()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := transport.SendPipeline(ctx, first, []transport.Request{
		{Operation: transport.OperationAppend, Path: "file", Data: []byte{1}, IsUnsynced: true, SkipsReply: true},
	})
	MustSucceed(t, errors.Join(err, first.Close()))
	time.AfterFunc(2*releaseTimeout, resume)
	info, err := f.openTransport(agent, Foreground).Stat(t.Context(), "file")
	MustSucceed(t, err)
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	isUnused := func(c *connection) bool { return c.lease == nil && c.lastRelease.IsZero() }
	if info.Size != 1 || !slices.ContainsFunc(agent.connections, isUnused) {
		t.Errorf("the file has %d bytes, expected 1 and that the standby is unused", info.Size)
	}
}

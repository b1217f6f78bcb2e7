package push_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestGroupCheckLeavesTheOtherServerItsRetryTimeout(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		f.swapOutage()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		context.AfterFunc(ctx, func() { f.isDown[0].Store(false) })
		WrapTransport(&GetOptions(f.lab).Remote, f.URLs[0], func(server transport.Transport) transport.Transport {
			return statFailingTransport{server, f.isDown[0].Load}
		})
		CommitKey(t, f.lab, "left", "newer")
		startTime := time.Now()
		var failure error
		if result, err := f.lab.Push(t.Context(), bkv.PushOptions{}); result.Status == bkv.PushUnknown {
			failure = fmt.Errorf("no server has the commit after %s: %w", time.Since(startTime), err)
		}
		if failure != nil {
			t.Error(failure)
		}
	})
}

// statFailingTransport refuses the connection for the requests that failingTransport passes on, while isDown returns true.
type statFailingTransport struct {
	transport.Transport
	isDown func() bool
}

func (s statFailingTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if s.isDown() {
		return transport.FileInfo{}, transport.ErrNoConnection
	}
	return s.Transport.Stat(ctx, path)
}

func (s statFailingTransport) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	if s.isDown() {
		return nil, transport.ErrNoConnection
	}
	return s.Transport.List(ctx, path)
}

func (s statFailingTransport) Mkdir(ctx context.Context, path string) error {
	if s.isDown() {
		return transport.ErrNoConnection
	}
	return s.Transport.Mkdir(ctx, path)
}

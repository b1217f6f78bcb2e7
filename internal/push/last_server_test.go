package push_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

func TestPushWaitsForItsOnlyUsableServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		r.Options.Remote.RetryTimeout = 30 * time.Second
		var resumeTime atomic.Int64
		lab := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return unresponsiveTransport{server, &resumeTime}
		}).OpenClone(false)
		backup := r.BackUp(1)
		SaveNewCommit(t, lab, "first")
		r.ReplaceDisk(1, backup)

		CommitKey(t, lab, "gain", "1")
		resumeTime.Store(time.Now().Add(2 * time.Second).UnixNano())
		result, err := lab.Push(t.Context(), bkv.PushOptions{})
		if result.Status != bkv.PushPartial {
			t.Errorf("push = %q, %v; expected a partial push", result.Status, err)
		}
	})
}

// unresponsiveTransport delays the requests of a push's first round trip until resumeTime, in Unix nanoseconds.
type unresponsiveTransport struct {
	transport.Transport
	resumeTime *atomic.Int64
}

func (u unresponsiveTransport) waitForResume(ctx context.Context) error {
	return reliable.Sleep(ctx, time.Until(time.Unix(0, u.resumeTime.Load())))
}

func (u unresponsiveTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if err := u.waitForResume(ctx); err != nil {
		return transport.FileInfo{}, err
	}
	return u.Transport.Stat(ctx, path)
}

func (u unresponsiveTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := u.waitForResume(ctx); err != nil {
		return nil, err
	}
	return u.Transport.Read(ctx, path, offset, length)
}

func (u unresponsiveTransport) Append(ctx context.Context, path string, data []byte) error {
	if err := u.waitForResume(ctx); err != nil {
		return err
	}
	return u.Transport.Append(ctx, path, data)
}

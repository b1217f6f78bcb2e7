package push_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// hungWriteTransport answers reads, and blocks each write until its context ends.
type hungWriteTransport struct{ transport.Transport }

func waitForCancellation(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (hungWriteTransport) Append(ctx context.Context, _ string, _ []byte) error {
	return waitForCancellation(ctx)
}
func (hungWriteTransport) Replace(ctx context.Context, _ string, _ []byte) error {
	return waitForCancellation(ctx)
}
func (hungWriteTransport) Mkdir(ctx context.Context, _ string) error { return waitForCancellation(ctx) }
func (hungWriteTransport) Delete(ctx context.Context, _ string) error {
	return waitForCancellation(ctx)
}

func TestKnownIssueHungWritesDelayAPushBehindAMissedGroup(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		const retryTimeout = 10 * time.Second
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		f.isDown[1].Store(false)
		options := &GetOptions(f.lab).Remote
		options.RetryTimeout = retryTimeout
		WrapTransport(options, f.URLs[0], func(server transport.Transport) transport.Transport { return hungWriteTransport{server} })
		CommitKey(t, f.lab, "left", "newer")
		startTime := time.Now()
		result, err := f.lab.Push(t.Context(), bkv.PushOptions{})
		MustSucceed(f.checkAtomicity())
		var failure error
		if duration := time.Since(startTime); result.Status != bkv.PushPartial || duration > 5*retryTimeout/2 {
			failure = fmt.Errorf("the push takes %s with a retry timeout of %s, and is %s: %w", duration, retryTimeout, result.Status, err)
		}
		knownissue.ExpectFailure(t, "UP5", "the push takes", failure)
	})
}

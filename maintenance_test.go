package bkv

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// The fixture's StartUpkeep starts nothing, like a container that kills the detached process.
func TestOverdueMaintenanceRunsInThePush(t *testing.T) {
	t.Parallel()
	const maxLagBytes = 4 * remote.DefaultCheckpointInterval
	lab := startTestRemote(t, 2).cloneFrom()
	var highestLagBytes int64
	for index := range 100 {
		commitRandomValues(t, lab, fmt.Sprint("push", index), 1, 10)
		expectPush(t, lab, PushSaved, nil)
		for _, status := range mustReturn(lab.GetRemoteStatus(t.Context(), "")) {
			if status.CheckpointLagBytes > maxLagBytes || status.IndexLagBytes > maxLagBytes {
				t.Fatalf("after push %d, status = %+v; expected lags of at most %d bytes", index, status, maxLagBytes)
			}
			highestLagBytes = max(highestLagBytes, min(status.CheckpointLagBytes, status.IndexLagBytes))
		}
	}
	if highestLagBytes < maxLagBytes/4 {
		t.Errorf("the highest reported lag is %d bytes, expected at least %d", highestLagBytes, maxLagBytes/4)
	}
}

// stallingTransport never answers the write of a checkpoint.
type stallingTransport struct {
	transport.Transport
	onStall func()
	// hasReleased is set by a request to delete a claim of the lease.
	hasReleased *atomic.Bool
}

func (s stallingTransport) Delete(ctx context.Context, path string) error {
	if strings.HasPrefix(path, "buckets/lease-") {
		s.hasReleased.Store(true)
	}
	return s.Transport.Delete(ctx, path)
}

func (s stallingTransport) Replace(ctx context.Context, path string, data []byte) error {
	if !strings.HasPrefix(path, "buckets/checkpoint") {
		return s.Transport.Replace(ctx, path, data)
	}
	s.onStall()
	<-ctx.Done()
	return ctx.Err()
}

func TestCloseCancelsBackgroundMaintenance(t *testing.T) {
	t.Parallel()
	servers := startTestRemote(t, 1)
	stalled := make(chan struct{})
	onStall := sync.OnceFunc(func() { close(stalled) })
	var hasReleased atomic.Bool
	var hasWarned atomic.Bool // a step that ran until its retry timeout would warn
	options := Options{Remote: RemoteOptions{OnWarning: func(string) { hasWarned.Store(true) }}}
	options.Remote.adjustEnvironment = func(environment *remote.Environment) {
		dial := environment.Dial
		environment.Sizes.CheckpointInterval = 200
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			server, err := dial(url, onReceive)
			return stallingTransport{server, onStall, &hasReleased}, err
		}
	}
	lab, _, err := Clone(t.Context(), servers.urls, t.TempDir(), CloneOptions{Options: options})
	mustSucceed(err)
	commitRandomValues(t, lab, "first", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	<-stalled
	mustSucceed(lab.Close())
	if hasWarned.Load() {
		t.Error("the step failed, expected Close to cancel it")
	}
	if !hasReleased.Load() {
		t.Error("the cancelled step did not release its lease")
	}
}

func TestPushAfterABurstLeavesMaintenanceToTheBackground(t *testing.T) {
	t.Parallel()
	servers := startTestRemote(t, 2)
	lab := servers.cloneFrom()
	for index := range 6 {
		commitRandomValues(t, lab, fmt.Sprint("burst", index), 1, 10)
		expectPush(t, lab, PushSaved, nil)
	}
	startCount := 0
	servers.options.Remote.StartUpkeep = func(string, string, time.Duration) error {
		startCount++
		return nil
	}
	servers.options.Remote.adjustEnvironment = func(environment *remote.Environment) {
		environment.Sizes.CheckpointInterval = 200 // the remote is then about ten steps behind
	}
	next := servers.cloneFrom()
	commitRandomValues(t, next, "next", 1, 10)
	expectPush(t, next, PushSaved, nil)
	if startCount != 1 {
		t.Errorf("the push started %d background steps, expected 1", startCount)
	}
}

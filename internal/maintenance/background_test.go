package maintenance_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLongPushLeavesMaintenanceToTheBackground(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		AdjustEnvironment(&r.Options.Remote, func(environment *remote.Environment) {
			environment.Sizes.CheckpointInterval = 500
		})
		lab := r.CloneThrough(&Link{BytesPerSecond: 125_000, RoundTripTime: 40 * time.Millisecond})
		startCount := 0
		GetOptions(lab).Remote.StartUpkeep = func(string, string, time.Duration) error {
			startCount++
			return nil
		}
		CommitBytes(t, lab, 5_000_000)
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		if startCount != 1 {
			t.Errorf("the push started %d background steps, expected 1", startCount)
		}
	})
}

// The fixture's StartUpkeep starts nothing, like a container that kills the detached process.
func TestOverdueMaintenanceRunsInThePush(t *testing.T) {
	t.Parallel()
	const maxLagBytes = 4 * remote.DefaultCheckpointInterval
	lab := StartOnHTTP(t, 2).CloneFrom()
	var highestLagBytes int64
	for index := range 100 {
		CommitRandomValues(t, lab, fmt.Sprint("push", index), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		for _, status := range MustReturn(lab.GetRemoteStatus(t.Context(), "")) {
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
	servers := StartOnHTTP(t, 1)
	stalled := make(chan struct{})
	onStall := sync.OnceFunc(func() { close(stalled) })
	var hasReleased atomic.Bool
	var hasWarned atomic.Bool // a step that ran until its retry timeout would warn
	options := bkv.Options{Remote: bkv.RemoteOptions{OnWarning: func(string) { hasWarned.Store(true) }}}
	AdjustEnvironment(&options.Remote, func(environment *remote.Environment) {
		dial := environment.Dial
		environment.Sizes.CheckpointInterval = 200
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			server, err := dial(url, onReceive)
			return stallingTransport{server, onStall, &hasReleased}, err
		}
	})
	lab, _, err := bkv.Clone(t.Context(), servers.URLs, t.TempDir(), bkv.CloneOptions{Options: options})
	MustSucceed(err)
	CommitRandomValues(t, lab, "first", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	<-stalled
	MustSucceed(lab.Close())
	if hasWarned.Load() {
		t.Error("the step failed, expected Close to cancel it")
	}
	if !hasReleased.Load() {
		t.Error("the cancelled step did not release its lease")
	}
}

func TestPushAfterABurstLeavesMaintenanceToTheBackground(t *testing.T) {
	t.Parallel()
	servers := StartOnHTTP(t, 2)
	lab := servers.CloneFrom()
	for index := range 6 {
		CommitRandomValues(t, lab, fmt.Sprint("burst", index), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	startCount := 0
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error {
		startCount++
		return nil
	}
	AdjustEnvironment(&servers.Options.Remote, func(environment *remote.Environment) {
		environment.Sizes.CheckpointInterval = 200 // the remote is then about ten steps behind
	})
	next := servers.CloneFrom()
	CommitRandomValues(t, next, "next", 1, 10)
	ExpectPush(t, next, bkv.PushSaved, nil)
	if startCount != 1 {
		t.Errorf("the push started %d background steps, expected 1", startCount)
	}
}

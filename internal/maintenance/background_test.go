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
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// A step is due after every pushesPerStep pushes, whose notes add stepLagBytes to the lag of the index.
const pushesPerStep, stepLagBytes = 16, 16 * commitlog.NoteSize

func TestLongPushLeavesMaintenanceToTheBackground(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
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
	const maxLagBytes = 4 * stepLagBytes
	lab := StartOnHTTP(t, 2).CloneFrom()
	var highestLagBytes int64
	for index := range 100 {
		CommitRandomValues(t, lab, fmt.Sprint("push", index), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		for _, status := range MustReturn(lab.GetRemoteStatus(t.Context(), "")) {
			if status.IndexLagBytes > maxLagBytes {
				t.Fatalf("after push %d, status = %+v; expected lags of at most %d bytes", index, status, maxLagBytes)
			}
			highestLagBytes = max(highestLagBytes, status.IndexLagBytes)
		}
	}
	if highestLagBytes < maxLagBytes/4 {
		t.Errorf("the highest reported lag is %d bytes, expected at least %d", highestLagBytes, maxLagBytes/4)
	}
}

// stallingTransport never answers the write of a file of the object index.
type stallingTransport struct {
	transport.Transport
	onStall func()
	// hasReleased is set by a request to delete a claim of the lease.
	hasReleased *atomic.Bool
}

func (s stallingTransport) Delete(ctx context.Context, path string) error {
	if strings.Contains(path, "/buckets/lease-") {
		s.hasReleased.Store(true)
	}
	return s.Transport.Delete(ctx, path)
}

func (s stallingTransport) Replace(ctx context.Context, path string, data []byte) error {
	if !strings.Contains(path, "/buckets/objects/") {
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
	AdjustEnvironment(&options.Remote, func(environment *backend.Environment) {
		dial := environment.Dial
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			server, err := dial(url, onReceive)
			return stallingTransport{server, onStall, &hasReleased}, err
		}
	})
	lab, _, err := bkv.Clone(t.Context(), servers.URLs, t.TempDir(), bkv.CloneOptions{Options: options})
	MustSucceed(err)
	PushCommits(t, lab, "first", pushesPerStep, 1)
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
	servers := NewLocal(t, 2)
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	for index := range 10 { // each clone requests one step, so the remote is then ten steps behind
		PushCommits(t, servers.CloneFrom(), fmt.Sprint("burst", index), pushesPerStep, 1)
	}
	PushCommits(t, servers.CloneFrom(), "last", pushesPerStep-1, 1)
	if lag := MustReturn(bkv.GetRemoteStatus(t.Context(), servers.URLs, servers.Options.Remote))[0].IndexLagBytes; lag < 10*stepLagBytes {
		t.Fatalf("the lag is %d bytes, expected at least %d", lag, 10*stepLagBytes)
	}
	startCount := 0
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error {
		startCount++
		return nil
	}
	next := servers.CloneFrom()
	CommitRandomValues(t, next, "next", 1, 10)
	ExpectPush(t, next, bkv.PushSaved, nil)
	if startCount != 1 {
		t.Errorf("the push started %d background steps, expected 1", startCount)
	}
}

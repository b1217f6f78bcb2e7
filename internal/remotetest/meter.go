package remotetest

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/maintenance"
	"github.com/cuvela/bkv/internal/tracking"
)

// readMeter counts and delays the read requests of a local remote.
type readMeter struct {
	latency                 time.Duration
	requestCount, byteCount atomic.Int64
}

// StartMetered returns a local pair on which a maintenance step ends before its push returns, so that it adds nothing
// to a later CountReads.
func StartMetered(t *testing.T) *Remote {
	r := newLocalRemote(t, 2, backend.Sizes{Part: localPartSize})
	r.Options.Remote.RetryTimeout = 10 * time.Second
	r.Options.Remote.StartUpkeep = func(directory, remoteName string, _ time.Duration) error {
		repository := MustReturn(bkv.Open(directory, r.Options))
		defer repository.Close()
		store := GetStore(repository).Local
		runner := maintenance.Runner{
			Store:        store,
			TransferLock: tracking.GetLockName(remoteName),
			RunSession: func(ctx context.Context, run func(context.Context, backend.Session) error) error {
				session := MustReturn(OpenBackend(repository, remoteName))
				defer session.Close()
				return run(ctx, session)
			},
			ListTracked: func([]string) ([]backend.Head, error) { return tracking.ListHeads(store, remoteName) },
		}
		return runner.RunInline(t.Context())
	}
	return r
}

// RunOffline calls run with another handle of repository, while every server of a local remote is down.
func (r *Remote) RunOffline(repository *bkv.Repository, run func(*bkv.Repository)) {
	MustSucceed(GetStore(repository).Flush())
	for _, server := range r.Servers {
		server.IsDown.Store(true)
		defer server.IsDown.Store(false)
	}
	options := r.Options
	options.Remote.RetryTimeout = 10 * time.Millisecond
	reopened := MustReturn(bkv.Open(repository.Directory(), options))
	defer reopened.Close()
	run(reopened)
}

// CountReads returns the read requests and bytes of run, on both servers.
func (r *Remote) CountReads(run func()) (requestCount, byteCount int64) {
	requestCount, byteCount = r.meter.requestCount.Load(), r.meter.byteCount.Load()
	run()
	return r.meter.requestCount.Load() - requestCount, r.meter.byteCount.Load() - byteCount
}

// MeasureOnSlowLink runs run on another handle of repository, or with nil, under a simulated clock.
// It returns the number of sequential round trips, and the bytes read.
func (r *Remote) MeasureOnSlowLink(t *testing.T, repository *bkv.Repository, run func(*testing.T, *bkv.Repository)) (roundTripCount int, byteCount int64) {
	r.meter.latency = 10 * time.Millisecond
	defer func() { r.meter.latency = 0 }()
	options := r.Options
	defer func() { r.Options = options }()
	synctest.Test(t, func(t *testing.T) {
		r.Options = WithFileSystem(r.Options, CopyFileSystem(options))
		if repository != nil {
			repository = MustReturn(bkv.Open(repository.Directory(), r.Options))
			defer repository.Close()
		}
		start := time.Now()
		_, byteCount = r.CountReads(func() { run(t, repository) })
		roundTripCount = int(time.Since(start) / r.meter.latency)
	})
	return roundTripCount, byteCount
}

package download_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKilledSlowFetchKeepsItsCompleteSlices(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		link := &Link{BytesPerSecond: 125_000, RoundTripTime: 40 * time.Millisecond}
		lab, reader := r.CloneThrough(NewFastLink()), r.CloneThrough(link)
		for _, valueCount := range []int{50, 150} { // slices of 1 and 3 MB
			CommitRandomValues(t, lab, fmt.Sprint(valueCount), valueCount, 20_000)
			MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		}
		restarted := r.KillAndReopen(reader, link, 3_000_000, func(ctx context.Context) {
			_, _ = reader.Fetch(ctx, bkv.FetchOptions{})
		})
		if result := MustReturn(restarted.Fetch(t.Context(), bkv.FetchOptions{})); result.DataBytes > 3_100_000 {
			t.Errorf("the second fetch read %d bytes, expected only the second slice", result.DataBytes)
		}
	})
}

func TestCloneFollowsTheFasterServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab := r.CloneThrough(NewFastLink())
		CommitBytes(t, lab, 6_000_000)
		fast := &Link{BytesPerSecond: 12_500_000, RoundTripTime: 100 * time.Millisecond}
		// The shorter round trip makes the clone begin with the slow server.
		slow := &Link{BytesPerSecond: 125_000, RoundTripTime: 20 * time.Millisecond}
		timeClone := func(links ...*Link) time.Duration {
			start := time.Now()
			MustReturn(r.CloneThrough(links...).Verify(t.Context()))
			return time.Since(start)
		}
		limit := 2 * timeClone(fast)
		if elapsed := max(timeClone(slow, fast), timeClone(fast, slow)); elapsed > limit {
			t.Errorf("a clone took %s of simulated time, expected at most %s", elapsed, limit)
		}
	})
}

func TestConcurrentLookupsShareOneTimeout(t *testing.T) {
	for _, failingPath := range []string{"/buckets/objects/", "/packs/", ""} {
		t.Run(failingPath, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const timeout, lookupCount = 30 * time.Second, 32
				servers := NewLocal(t, 1)
				servers.Options.Remote.RetryTimeout = timeout
				PushCommits(t, servers.CloneFrom(), "key", lookupCount+8, 1)
				var isFailing atomic.Bool
				reader := servers.WithReadHook(0, func(path string) error {
					if isFailing.Load() && strings.Contains(path, failingPath) {
						return io.ErrUnexpectedEOF
					}
					return nil
				}).CloneLazily()
				isFailing.Store(true)
				start := time.Now()
				var lookups sync.WaitGroup
				var failureCount atomic.Int64
				for index := range lookupCount {
					lookups.Go(func() {
						if _, err := reader.Get(t.Context(), fmt.Sprint("main~", 8+index), GetTestKey("key", 0)); errors.Is(err, bkv.ErrUnreachable) {
							failureCount.Add(1)
						} else if err != nil {
							t.Errorf("Get = %v, expected %v", err, bkv.ErrUnreachable)
						}
					})
				}
				if lookups.Wait(); failureCount.Load() == 0 || time.Since(start) > 3*timeout {
					t.Errorf("%d lookups failed within %v, expected some within %v", failureCount.Load(), time.Since(start), 3*timeout)
				}
				isFailing.Store(false)
				ExpectValue(t, reader, "main~8", GetTestKey("key", 0), GetTestValue(GetTestKey("key", 0)))
			})
		})
	}
}

// Many small parts are read whole, and the others after their headers.
func TestKilledFetchKeepsThePartsOfAnUpload(t *testing.T) {
	for _, partSize := range []int{70_000, 300_000} {
		t.Run(fmt.Sprint(partSize), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				AdjustEnvironment(&r.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Part = partSize })
				link := &Link{BytesPerSecond: 125_000, RoundTripTime: 40 * time.Millisecond}
				lab, reader := r.CloneThrough(NewFastLink()), r.CloneThrough(link)
				CommitRandomValues(t, lab, "run", 150, 20_000)
				MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				restarted := r.KillAndReopen(reader, link, 2_000_000, func(ctx context.Context) {
					_, _ = reader.Fetch(ctx, bkv.FetchOptions{})
				})
				if result := MustReturn(restarted.Fetch(t.Context(), bkv.FetchOptions{})); result.DataBytes > 1_800_000 {
					t.Errorf("the second fetch read %d of 3,000,000 bytes, after the first had read 2,000,000", result.DataBytes)
				}
			})
		})
	}
}

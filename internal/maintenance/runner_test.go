package maintenance

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/vfs"
)

// transferStore is a Store whose locks are held while isLocked is set.
type transferStore struct {
	backend.Files
	isLocked atomic.Bool
}

func (s *transferStore) TryLock(string) (func(), error) {
	if s.isLocked.Load() {
		return nil, vfs.ErrLocked
	}
	return func() {}, nil
}

func (s *transferStore) runTransfer(ctx context.Context, duration time.Duration) {
	s.isLocked.Store(true)
	defer s.isLocked.Store(false)
	_ = reliable.Sleep(ctx, duration)
}

func TestStepYieldsToATransferAndRestartsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := &transferStore{}, time.Now()
		time.AfterFunc(5*time.Second, func() { store.runTransfer(t.Context(), time.Minute) })
		var eventSeconds []int
		recordEvent := func() { eventSeconds = append(eventSeconds, int(time.Since(start).Seconds())) }
		hasMore, err := (&Runner{Store: store}).repeatStep(t.Context(), func(ctx context.Context) (bool, error) {
			recordEvent()
			defer recordEvent()
			return false, reliable.Sleep(ctx, 20*time.Second)
		})
		if expected := []int{0, 5, 65, 85}; hasMore || err != nil || !slices.Equal(eventSeconds, expected) {
			t.Errorf("steps began and ended at %v, expected %v; hasMore=%t, err=%v", eventSeconds, expected, hasMore, err)
		}
	})
}

func TestFrequentTransfersDoNotStarveAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &transferStore{}
		go func() {
			for reliable.Sleep(t.Context(), time.Second) == nil {
				store.runTransfer(t.Context(), 5*time.Second)
			}
		}()
		hasMore, err := (&Runner{Store: store}).repeatStep(t.Context(), func(ctx context.Context) (bool, error) {
			return false, reliable.Sleep(ctx, 20*time.Second)
		})
		if hasMore || err != nil {
			t.Errorf("hasMore=%t, err=%v; expected the step to complete", hasMore, err)
		}
	})
}

// On a slow link, such a series may store nothing, and other clients can do the work only without its lease.
func TestSeriesKeepsTheLeaseOnlyAcrossShortTransfers(t *testing.T) {
	for transferDuration, isReleaseExpected := range map[time.Duration]bool{maxOverlap / 2: false, maxOverlap + time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			store := &transferStore{}
			go func() {
				for reliable.Sleep(t.Context(), 5*time.Second) == nil {
					store.runTransfer(t.Context(), transferDuration)
				}
			}()
			runner, releaseCount, yieldCount := &Runner{Store: store}, 0, 0
			_, _ = runner.repeatStep(t.Context(), func(ctx context.Context) (bool, error) {
				runner.lease.Keep("server", func() { releaseCount++ })
				err := reliable.Sleep(ctx, 20*time.Second)
				if err != nil {
					yieldCount++
				}
				return false, err
			})
			if yieldCount == 0 || (releaseCount >= yieldCount-1) != isReleaseExpected || (releaseCount > 0) != isReleaseExpected {
				t.Errorf("%d of %d yields to transfers of %s have released the lease", releaseCount, yieldCount, transferDuration)
			}
		})
	}
}

func TestStepsRepeatForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		hasMore, err := (&Runner{Store: &transferStore{}}).repeatStep(t.Context(), func(ctx context.Context) (bool, error) {
			return true, reliable.Sleep(ctx, time.Minute)
		})
		if elapsed := time.Since(start); !hasMore || err != nil || elapsed != maxSeriesDuration {
			t.Errorf("hasMore=%t, err=%v after %s, expected more work after %s", hasMore, err, elapsed, maxSeriesDuration)
		}
	})
}

func TestLoopRunsPeriodicallyOnRequestAndWhileWorkRemains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler()
		defer scheduler.Close()
		var callCount atomic.Int64
		go scheduler.RunLoop(t.Context(), "origin", func() bool { return callCount.Add(1) < 3 })
		expectCallCount := func(delay time.Duration, expected int64) {
			t.Helper()
			time.Sleep(delay)
			if count := callCount.Load(); count != expected {
				t.Fatalf("%d calls after a further %s, expected %d", count, delay, expected)
			}
		}
		expectCallCount(2*firstDelay, 3)
		expectCallCount(idlePeriod/2, 3)
		if !scheduler.NotifyLoop("origin") || scheduler.NotifyLoop("other") {
			t.Error("NotifyLoop does not report which remote has a loop")
		}
		expectCallCount(time.Second, 4)
		expectCallCount(4*idlePeriod/3-time.Second, 5)
	})
}

func TestReservationWaitsForTheConnectionsOfATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, sessionCount := &transferStore{}, 0
		go store.runTransfer(t.Context(), time.Minute)
		synctest.Wait()
		runner := &Runner{Store: store, RunForegroundSession: func(context.Context, func(context.Context, backend.Session) error) error {
			if sessionCount++; store.isLocked.Load() {
				t.Error("the reservation has opened a session during the transfer")
			}
			return nil
		}}
		if _, err := runner.RunReservedSteps(t.Context()); err != nil || sessionCount != 1 {
			t.Errorf("RunReservedSteps returned %v after %d sessions, expected 1", err, sessionCount)
		}
	})
}

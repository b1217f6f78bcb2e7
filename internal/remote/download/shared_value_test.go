package download

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitingCallersShareOneFailedComputation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errTimeout, shared, computationCount := errors.New("timeout"), newSharedValue[int](), 0
		var callers sync.WaitGroup
		for range 32 {
			callers.Go(func() {
				_, err := shared.get(t.Context(), nil, func() (int, error) {
					computationCount++
					time.Sleep(30 * time.Second)
					return 0, errTimeout
				})
				if !errors.Is(err, errTimeout) {
					t.Errorf("get returned %v, expected %v", err, errTimeout)
				}
			})
		}
		if callers.Wait(); computationCount != 1 {
			t.Errorf("%d computations waited for the timeout, expected 1", computationCount)
		}
		if value, err := shared.get(t.Context(), nil, func() (int, error) { return 7, nil }); err != nil || *value != 7 {
			t.Errorf("a later get returned %v, expected a new computation", err)
		}
	})
}

package pipeline

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

// countUp yields 0 to count-1, and then err if it is not nil.
func countUp(count int, err error) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		for index := range count {
			if !yield(index, nil) {
				return
			}
		}
		if err != nil {
			yield(0, err)
		}
	}
}

func TestMapKeepsOrderAndEndsAtFirstError(t *testing.T) {
	inputErr, transformErr := errors.New("input"), errors.New("transform")
	for _, test := range []struct {
		failingIndex, breakIndex, expectedCount int
		expectedErr                             error
	}{{-1, -1, 1000, inputErr}, {990, -1, 990, transformErr}, {500, -1, 500, transformErr}, {-1, 20, 20, nil}} {
		var runningCount atomic.Int32
		var count int
		var lastErr error
		for output, err := range Map(t.Context(), countUp(1000, inputErr), func(_ context.Context, input int) (int, error) {
			if runningCount.Add(1) > maxWindow {
				t.Error("more than maxWindow calls are running")
			}
			defer runningCount.Add(-1)
			for range input % 7 {
				runtime.Gosched()
			}
			if input == test.failingIndex {
				return 0, transformErr
			}
			return -input, nil
		}) {
			if lastErr = err; count == test.breakIndex {
				break
			} else if err == nil {
				if output != -count {
					t.Fatalf("output %d is %d", count, output)
				}
				count++
			}
		}
		if count != test.expectedCount || !errors.Is(lastErr, test.expectedErr) || runningCount.Load() != 0 {
			t.Errorf("%+v: got %d outputs and %v, with %d calls still running", test, count, lastErr, runningCount.Load())
		}
	}
}

func TestGroup(t *testing.T) {
	var groups [][]int
	for group, err := range Group(countUp(7, nil), 5, func(item int) int64 { return int64(item) }) {
		if err != nil {
			t.Fatal(err)
		}
		groups = append(groups, group)
	}
	if expected := [][]int{{0, 1, 2}, {3}, {4}, {5}, {6}}; !slices.EqualFunc(groups, expected, slices.Equal) {
		t.Fatalf("groups are %v, expected %v", groups, expected)
	}
}

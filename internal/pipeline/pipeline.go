// Package pipeline spreads the items of a sequence over all cores and keeps their order.
package pipeline

import (
	"context"
	"iter"
	"runtime"
)

// The number of items in flight follows the core count within these bounds. The lower bound overlaps
// I/O on small machines, and the upper bound limits memory.
const (
	minWindow = 16
	maxWindow = 48
)

// smallWindow is the window after UseSmallBuffers. Calls of Map nest, so the buffers in use grow with its square.
const smallWindow = 3

type result[T any] struct {
	value T
	err   error
}

// Map yields transform of each input, in input order, and ends at the first error. Calls of
// transform run concurrently, and all of them have returned when the iteration ends.
func Map[In, Out any](ctx context.Context, inputs iter.Seq2[In, error], transform func(context.Context, In) (Out, error)) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		window := SelectBufferSize(min(max(2*runtime.GOMAXPROCS(0), minWindow), maxWindow), smallWindow)
		var pending []chan result[Out]
		defer func() {
			cancel()
			for _, output := range pending {
				<-output
			}
		}()
		yieldOldest := func() bool {
			oldest := <-pending[0]
			pending = pending[1:]
			return yield(oldest.value, oldest.err) && oldest.err == nil
		}
		for input, err := range inputs {
			output := make(chan result[Out], 1)
			pending = append(pending, output)
			if err == nil {
				err = ctx.Err()
			}
			if err != nil {
				output <- result[Out]{err: err}
				break
			}
			go func() {
				value, err := transform(ctx, input)
				output <- result[Out]{value, err}
			}()
			for len(pending) >= window || (len(pending) > 0 && len(pending[0]) > 0) {
				if !yieldOldest() {
					return
				}
			}
		}
		for len(pending) > 0 && yieldOldest() {
		}
	}
}

// Group yields consecutive items in slices whose total weight is at most limit. An item that is
// heavier than limit gets a slice of its own.
func Group[T any](items iter.Seq2[T, error], limit int64, getWeight func(T) int64) iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) {
		var group []T
		var total int64
		for item, err := range items {
			if err != nil {
				yield(nil, err)
				return
			}
			weight := getWeight(item)
			if len(group) > 0 && total+weight > limit {
				if !yield(group, nil) {
					return
				}
				group, total = make([]T, 0, len(group)), 0
			}
			group, total = append(group, item), total+weight
		}
		if len(group) > 0 {
			yield(group, nil)
		}
	}
}

// Flatten yields the items of each group in turn, and ends at the first error.
func Flatten[T any](groups iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for group, err := range groups {
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			for _, item := range group {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// Convert yields convert of each item on the caller's goroutine, and ends at the first error.
func Convert[In, Out any](items iter.Seq2[In, error], convert func(In) Out) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		for item, err := range items {
			if err != nil {
				var zero Out
				yield(zero, err)
				return
			}
			if !yield(convert(item), nil) {
				return
			}
		}
	}
}

// Fail returns the sequence that yields only err.
func Fail[T any](err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		yield(zero, err)
	}
}

package remote

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/transport"
)

const maxParallelCount = 16

// Task is a function that runs concurrently with the caller's requests. The zero value has not been started.
type Task struct {
	cancel context.CancelFunc
	group  sync.WaitGroup
	err    error
}

// Start runs function, after it has stopped that of an earlier call.
func (t *Task) Start(ctx context.Context, function func(context.Context) error) {
	t.Stop()
	ctx, t.cancel = context.WithCancel(ctx)
	t.group.Go(func() { t.err = function(ctx) })
}

// Wait returns the error of the function, which it cancels if ctx ends first.
func (t *Task) Wait(ctx context.Context) error {
	if t.cancel != nil {
		defer context.AfterFunc(ctx, t.cancel)()
	}
	t.group.Wait()
	return t.err
}

// Stop cancels the function, and waits until it has returned.
func (t *Task) Stop() {
	if t.cancel != nil {
		t.cancel()
	}
	t.group.Wait()
}

// NewFollowUp returns a FollowUp that starts function in t after each acknowledgement, so that the last one decides.
func (t *Task) NewFollowUp(
	ctx context.Context, requests []transport.Request, function func(context.Context, []transport.Reply) error,
) FollowUp {
	return FollowUp{Requests: requests, Start: func(pipelined []transport.Reply) {
		t.Start(ctx, func(ctx context.Context) error { return function(ctx, pipelined) })
	}}
}

// ForEach calls process for each of items, a few at a time, and returns the first error.
func ForEach[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCount)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}

package remote

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/transport"
)

// task is a function that runs concurrently with the caller's requests. The zero value has not been started.
type task struct {
	cancel context.CancelFunc
	group  sync.WaitGroup
	err    error
}

// start runs function, after it has stopped that of an earlier call.
func (t *task) start(ctx context.Context, function func(context.Context) error) {
	t.stop()
	ctx, t.cancel = context.WithCancel(ctx)
	t.group.Go(func() { t.err = function(ctx) })
}

// wait returns the error of the function, which it cancels if ctx ends first.
func (t *task) wait(ctx context.Context) error {
	if t.cancel != nil {
		defer context.AfterFunc(ctx, t.cancel)()
	}
	t.group.Wait()
	return t.err
}

// stop cancels the function, and waits until it has returned.
func (t *task) stop() {
	if t.cancel != nil {
		t.cancel()
	}
	t.group.Wait()
}

// newFollowUp returns a followUp that starts function in t after each acknowledgement, so that the last one decides.
func (t *task) newFollowUp(
	ctx context.Context, requests []transport.Request, function func(context.Context, []transport.Reply) error,
) followUp {
	return followUp{requests: requests, start: func(pipelined []transport.Reply) {
		t.start(ctx, func(ctx context.Context) error { return function(ctx, pipelined) })
	}}
}

package replica

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/transport"
)

// deferredRead is one read that joins the batch of an entry, since a batch of its own would cost the server ten times as much.
// The methods of a nil one defer nothing.
type deferredRead struct {
	// released is closed once the reader waits no longer.
	released chan struct{}

	// mutex guards the fields below. request is nil unless the reader waits, and reply is nil unless a batch has answered it.
	mutex      sync.Mutex
	request    *transport.Request
	reply      *transport.Reply
	isReleased bool
}

func newDeferredRead() *deferredRead { return &deferredRead{released: make(chan struct{})} }

// read returns the data of request. It sends a batch of its own if d is released without a reply.
func (d *deferredRead) read(ctx context.Context, files *ServerFiles, request transport.Request) ([]byte, error) {
	if d != nil {
		d.mutex.Lock()
		d.request = &request
		d.mutex.Unlock()
		select {
		case <-d.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if d.reply != nil {
			return d.reply.Data, nil
		}
	}
	extent, err := files.ReadExtent(ctx, request.Path, request.Offset, request.Length)
	return extent.Data, err
}

// getRequest returns the request that waits for a batch, or nil. The caller then calls release after its batch.
func (d *deferredRead) getRequest() *transport.Request {
	if d == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isReleased {
		return nil
	}
	return d.request
}

// release ends the wait with reply, which may be nil. Only the first call counts.
func (d *deferredRead) release(reply *transport.Reply) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isReleased {
		d.reply, d.isReleased = reply, true
		close(d.released)
	}
}

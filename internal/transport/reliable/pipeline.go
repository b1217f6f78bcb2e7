package reliable

import (
	"context"
	"errors"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/transport"
)

// maxParallelRequestCount bounds the requests that one call of CompleteRequests has in progress.
const maxParallelRequestCount = 128

// CanPipeline reports whether the underlying transport is a transport.Pipeliner.
func (c *Client) CanPipeline() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isPipeliner := c.current.transport.(transport.Pipeliner)
	return isPipeliner
}

// SendPipeline is one call of transport.SendPipeline. The first of requests is a write.
func (c *Client) SendPipeline(ctx context.Context, requests []transport.Request) (replies []transport.Reply, err error) {
	err = c.writeOnce(ctx, len(requests[0].Data), func(ctx context.Context, server transport.Transport) error {
		replies, err = transport.SendPipeline(ctx, server, requests)
		return err
	})
	return replies, err
}

// RunWrite repeats request, which is a write other than an append, until it gets a definite answer.
func (c *Client) RunWrite(ctx context.Context, request transport.Request) error {
	_, err := Run(ctx, c, Request{IsWrite: true}, func(ctx context.Context) ([]transport.Reply, error) {
		return c.SendPipeline(ctx, []transport.Request{request})
	})
	return err
}

// CompleteRequests returns a reply to each of requests, none of which is a write. pipelined are the replies to the
// leading ones, and the others are sent concurrently. A path that does not exist gets the zero reply.
func (c *Client) CompleteRequests(ctx context.Context, requests []transport.Request, pipelined []transport.Reply,
) ([]transport.Reply, error) {
	replies := make([]transport.Reply, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRequestCount)
	for index := copy(replies, pipelined); index < len(requests); index++ {
		group.Go(func() (err error) {
			if replies[index], err = transport.SendRequest(ctx, c, requests[index]); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	return replies, group.Wait()
}

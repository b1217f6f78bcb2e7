package reliable

import (
	"context"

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

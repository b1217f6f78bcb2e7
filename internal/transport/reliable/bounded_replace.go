package reliable

import (
	"cmp"
	"context"

	"github.com/cuvela/bkv/internal/transport"
)

// ReplaceWhile is Replace, and calls onInterruption, perhaps concurrently, after each attempt whose connection has failed.
// A result that matches failure.ErrInvalid ends the retries, and is returned.
func (c *Client) ReplaceWhile(ctx context.Context, path string, data []byte, onInterruption func() error) error {
	_, err := Run(ctx, c, Request{IsWrite: true, Size: len(data)}, func(ctx context.Context) (struct{}, error) {
		err := c.writeOnce(ctx, len(data), func(ctx context.Context, server transport.Transport) error {
			return server.Replace(ctx, path, data)
		})
		if err == nil && len(data) > smallSize {
			c.transferCount.Add(1)
		} else if IsInterruption(err) && ctx.Err() == nil {
			err = cmp.Or(onInterruption(), err)
		}
		return struct{}{}, err
	})
	return err
}

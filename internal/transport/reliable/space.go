package reliable

import (
	"context"

	"github.com/cuvela/bkv/internal/transport"
)

// ReadSpace implements transport.SpaceReader.
func (c *Client) ReadSpace(ctx context.Context) (transport.Space, error) {
	return runRead(ctx, c, func(ctx context.Context) (space transport.Space, _ error) {
		err := c.UseTransport(ctx, func(ctx context.Context, server transport.Transport) (err error) {
			if reader, isReader := server.(transport.SpaceReader); isReader {
				space, err = reader.ReadSpace(ctx)
			}
			return err
		})
		return space, err
	})
}

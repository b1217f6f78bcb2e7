package reliable

import (
	"context"

	"github.com/cuvela/bkv/internal/transport"
)

// CanIdentifyStorage reports whether the underlying transport is a transport.StorageIdentifier.
func (c *Client) CanIdentifyStorage() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isIdentifier := c.current.transport.(transport.StorageIdentifier)
	return isIdentifier
}

// IdentifyStorage implements transport.StorageIdentifier. It requires CanIdentifyStorage.
func (c *Client) IdentifyStorage(ctx context.Context, directory string) (string, error) {
	return runRead(ctx, c, func(ctx context.Context) (identity string, _ error) {
		err := c.UseTransport(ctx, func(ctx context.Context, server transport.Transport) (err error) {
			identity, err = server.(transport.StorageIdentifier).IdentifyStorage(ctx, directory)
			return err
		})
		return identity, err
	})
}

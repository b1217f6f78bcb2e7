//go:build linux || darwin

package local

import (
	"context"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/vfs"
)

// ReadSpace implements transport.SpaceReader.
func (t *Transport) ReadSpace(context.Context) (transport.Space, error) {
	freeBytes, totalBytes := vfs.ReadSpace(t.directory) // the next request reports the cause of a failure
	return transport.Space{FreeBytes: freeBytes, TotalBytes: totalBytes}, nil
}

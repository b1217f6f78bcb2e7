//go:build linux || darwin

package local

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/cuvela/bkv/internal/transport"
)

// ReadSpace implements transport.SpaceReader.
func (t *Transport) ReadSpace(context.Context) (transport.Space, error) {
	var status unix.Statfs_t
	if unix.Statfs(t.directory, &status) != nil {
		return transport.Space{}, nil // the next request reports the cause
	}
	return transport.Space{FreeBytes: int64(status.Bavail * uint64(status.Bsize)), TotalBytes: int64(status.Blocks * uint64(status.Bsize))}, nil
}

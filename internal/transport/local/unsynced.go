package local

import (
	"os"

	"github.com/cuvela/bkv/internal/transport"
)

// NewUnsynced is New without fsync, so its writes are not durable. It is for generating test data.
func NewUnsynced(directory string, options transport.Options) *Transport {
	t := New(directory, options)
	t.syncer.fsync = func(*os.File) error { return nil }
	return t
}

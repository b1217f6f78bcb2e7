package push

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
)

// newReadBack returns the upload.Server.ListUnreadable of m. Until objects can be read by hash, every dependent is sent whole.
func (a *attempt) newReadBack(*replica.Member) func(context.Context, []object.Hash) ([]object.Hash, error) {
	return func(_ context.Context, hashes []object.Hash) ([]object.Hash, error) { return hashes, nil }
}

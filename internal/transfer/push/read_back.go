package push

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// newReadBack returns the upload.Server.ListUnreadable of m.
func (a *attempt) newReadBack(m *replica.Member) func(context.Context, []object.Hash) ([]object.Hash, error) {
	return func(ctx context.Context, hashes []object.Hash) ([]object.Hash, error) {
		return download.ListUnreadable(ctx, a.session, m, nil, hashes)
	}
}

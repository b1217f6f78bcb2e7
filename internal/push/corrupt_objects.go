package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// rewriteCorruptObjects commits on m the listed objects that the clone has. Clients find them by hash. An object stays
// listed if its local read or its write fails.
func (p *pairPush) rewriteCorruptObjects(ctx context.Context, m *mirror.Member) error {
	hashes := p.ReadCorruptObjects(m)
	if len(hashes) == 0 {
		return nil
	}
	unsent, err := upload.WriteLocalObjects(ctx, m.Server, p.Local.Store, hashes)
	p.WriteCorruptObjects(m, slices.DeleteFunc(unsent, func(hash object.Hash) bool {
		found, err := p.Local.Store.Has(hash)
		return !found && err == nil
	}))
	return err
}

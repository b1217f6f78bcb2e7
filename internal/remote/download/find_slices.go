package download

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// FindCommittedSlices returns the committed slices that have each of keys in the server's SliceIndex.
func FindCommittedSlices(ctx context.Context, server *remote.Server, keys []lengthlog.ID) (map[lengthlog.ID][]lengthlog.Slice, error) {
	state, err := server.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return nil, err
	}
	index, err := openCurrentSliceIndex(ctx, server)
	if err != nil {
		return nil, err
	}
	return index.Find(ctx, keys, state.Tables)
}

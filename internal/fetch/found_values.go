package fetch

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// ListFoundValues returns the lost blobs and chunk lists in losses of which local stores an intact copy. It includes a list
// only with all of its chunks, which precede it, and which it gets from local.Reader. It omits tree nodes, since a lost one
// may hide the loss of other objects. lacksChunks is set if it has omitted a list.
func ListFoundValues(ctx context.Context, local remote.Local, losses *loss.Set) (found []object.Hash, lacksChunks bool, err error) {
	for _, hash := range slices.DeleteFunc(losses.ListLostObjects(), func(hash object.Hash) bool { return !local.Has(hash) }) {
		kind, _, err := local.Store.Read(ctx, hash)
		var hashes []object.Hash
		if err == nil && (kind == object.KindBlob || kind == object.KindChunkList) {
			hashes, err = AppendValueObjects(ctx, local.Reader, nil, object.Reference{Hash: hash, Kind: kind})
		}
		if err == nil {
			err = local.Reader.Prefetch(ctx, hashes)
		}
		if err != nil && !remote.IsUnavailable(err) {
			return nil, false, err
		}
		if !slices.ContainsFunc(hashes, func(hash object.Hash) bool { return !local.Has(hash) }) {
			slices.Reverse(hashes)
			found = append(found, hashes...)
		} else {
			lacksChunks = true
		}
	}
	return sliceutil.RemoveDuplicates(found), lacksChunks, nil
}

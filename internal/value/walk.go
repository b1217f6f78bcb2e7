package value

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
)

// maxKnownCount bounds each of a Walker's two sets of known objects, to about 30 MiB.
const maxKnownCount = 400_000

// Walker enumerates the objects of added values, without reading a blob. It skips an object that it
// has already visited or found in a base value, as far as its bounded memory allows. It is not safe
// for concurrent use.
type Walker struct {
	reader object.Reader
	visit  func(object.Hash, object.Kind) error
	// Lists have their own set, so that blobs do not evict them: a list can occur in a value
	// an exponential number of times.
	knownBlobs map[object.Hash]struct{}
	knownLists map[listRef]struct{}
	// added and bases queue large values, so that their lists are prefetched together.
	added, bases []listRef
}

// NewWalker returns a Walker that calls visit sequentially, in a deterministic order.
func NewWalker(reader object.Reader, visit func(object.Hash, object.Kind) error) *Walker {
	return &Walker{reader: reader, visit: visit, knownBlobs: map[object.Hash]struct{}{}, knownLists: map[listRef]struct{}{}}
}

// AddBase declares that the objects of ref need no visit. Call it before AddValue for the value that
// replaces ref.
func (w *Walker) AddBase(ref Ref) {
	if ref.GetKind() == object.KindChunkList {
		w.bases = append(w.bases, listRef{ref, anyLevel})
	}
}

// AddValue visits the objects of ref, at the latest during the next Flush.
func (w *Walker) AddValue(ctx context.Context, ref Ref) error {
	if ref.GetKind() == object.KindBlob {
		return w.visitBlob(ref.Hash)
	}
	w.added = append(w.added, listRef{ref, anyLevel})
	if len(w.added) < listBatchSize {
		return nil
	}
	return w.Flush(ctx)
}

// Flush visits the objects of the queued values.
func (w *Walker) Flush(ctx context.Context) error {
	added, bases := w.added, w.bases
	w.added, w.bases = nil, nil
	if len(added) == 0 {
		return nil
	}
	if len(bases) > 0 && len(w.knownBlobs) > maxKnownCount/2 {
		clear(w.knownBlobs)
	}
	shouldRead := func(ref listRef) bool { return insertKnown(w.knownLists, ref) }
	for list, err := range walkLists(ctx, w.reader, bases, shouldRead) {
		if err != nil {
			return err
		}
		for _, known := range list.getChunks() {
			w.knownBlobs[known.Hash] = struct{}{}
		}
		if len(w.knownBlobs) > maxKnownCount*3/4 {
			break
		}
	}
	for list, err := range walkLists(ctx, w.reader, added, shouldRead) {
		if err == nil {
			err = w.visit(list.ref.Hash, object.KindChunkList)
		}
		for chunks := list.getChunks(); err == nil && len(chunks) > 0; chunks = chunks[1:] {
			err = w.visitBlob(chunks[0].Hash)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Walker) visitBlob(hash object.Hash) error {
	if !insertKnown(w.knownBlobs, hash) {
		return nil
	}
	return w.visit(hash, object.KindBlob)
}

// insertKnown adds key to known, which it first empties if full, and reports whether key was absent.
func insertKnown[K comparable](known map[K]struct{}, key K) bool {
	if _, found := known[key]; found {
		return false
	}
	if len(known) >= maxKnownCount {
		clear(known)
	}
	known[key] = struct{}{}
	return true
}

package value

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// maxKnownCount bounds each of a Walker's two sets of known objects, to about 30 MiB.
const maxKnownCount = 400_000

// A Visitor receives an added object. For a blob, replaced has blobs of the base values. Only those may be the base of its delta.
type Visitor func(hash object.Hash, kind object.Kind, replaced BlobSet) error

// IgnoreReplaced returns the Visitor that calls visit.
func IgnoreReplaced(visit func(object.Hash, object.Kind) error) Visitor {
	return func(hash object.Hash, kind object.Kind, _ BlobSet) error { return visit(hash, kind) }
}

// BlobSet is a sorted, immutable list of hashes.
type BlobSet []object.Hash

// PermitsBase reports whether base is in s, or is zero as that of a standalone record is.
func (s BlobSet) PermitsBase(base object.Hash) bool {
	_, found := slices.BinarySearchFunc(s, base, object.Hash.Compare)
	return found || base.IsZero()
}

// Walker enumerates the objects of added values, without reading a blob. It skips an object that it
// has already visited or found in a base value, as far as its bounded memory allows. It is not safe
// for concurrent use.
type Walker struct {
	reader object.Reader
	visit  Visitor
	// Lists have their own set, so that blobs do not evict them: a list can occur in a value
	// an exponential number of times.
	knownBlobs map[object.Hash]struct{}
	knownLists map[listRef]struct{}
	// added and bases queue large values, so that their lists are prefetched together.
	added, bases []listRef
	// replaced are the values of one blob that those in added replace.
	replaced []object.Hash
}

// NewWalker returns a Walker that calls visit sequentially, in a deterministic order.
func NewWalker(reader object.Reader, visit Visitor) *Walker {
	return &Walker{reader: reader, visit: visit, knownBlobs: map[object.Hash]struct{}{}, knownLists: map[listRef]struct{}{}}
}

// AddBase declares that the objects of ref need no visit. Call it before AddValue for the value that
// replaces ref.
func (w *Walker) AddBase(ref Ref) {
	if ref.GetKind() == object.KindChunkList {
		w.bases = append(w.bases, listRef{ref, anyLevel})
	}
}

// AddValue visits the objects of ref, at the latest during the next Flush. replaced has the values of one
// blob that ref replaces.
func (w *Walker) AddValue(ctx context.Context, ref Ref, replaced BlobSet) error {
	if ref.GetKind() == object.KindBlob {
		return w.visitBlob(ref.Hash, replaced)
	}
	w.replaced = append(w.replaced, replaced...)
	w.added = append(w.added, listRef{ref, anyLevel})
	if len(w.added) < listBatchSize {
		return nil
	}
	return w.Flush(ctx)
}

// Flush visits the objects of the queued values.
func (w *Walker) Flush(ctx context.Context) error {
	added, bases, replaced := w.added, w.bases, w.replaced
	w.added, w.bases, w.replaced = nil, nil, nil
	if len(added) == 0 {
		return nil
	}
	if len(bases) > 0 && len(w.knownBlobs) > maxKnownCount/2 {
		clear(w.knownBlobs)
	}
	shouldRead := func(ref listRef) bool { return insertKnown(w.knownLists, ref) }
	for list, err := range walkLists(ctx, w.reader, bases, shouldRead) {
		if errors.Is(err, failure.ErrCorrupt) { // a lost value can be overwritten
			clear(w.knownLists)
			break
		} else if err != nil {
			return err
		}
		for _, known := range list.getChunks() {
			if _, isKnown := w.knownBlobs[known.Hash]; !isKnown {
				w.knownBlobs[known.Hash] = struct{}{}
				replaced = append(replaced, known.Hash)
			}
		}
		if len(w.knownBlobs) > maxKnownCount*3/4 {
			break
		}
	}
	slices.SortFunc(replaced, object.Hash.Compare)
	for list, err := range walkLists(ctx, w.reader, added, shouldRead) {
		if err == nil {
			err = w.visit(list.ref.Hash, object.KindChunkList, nil)
		}
		for chunks := list.getChunks(); err == nil && len(chunks) > 0; chunks = chunks[1:] {
			err = w.visitBlob(chunks[0].Hash, replaced)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Walker) visitBlob(hash object.Hash, replaced BlobSet) error {
	if !insertKnown(w.knownBlobs, hash) {
		return nil
	}
	return w.visit(hash, object.KindBlob, replaced)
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

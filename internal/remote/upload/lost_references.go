package upload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
)

// The closure check of a commit compares its tree with those of its parents, as the upload does. So the server needs each
// tree node and chunk list that the upload has read, although the clone may have one whose loss has been accepted.

// ErrLostParentNode means that a commit replaces a tree node of its parent, which the clone has and the server has lost.
var ErrLostParentNode = failure.Errorf(failure.ErrCorrupt, "%w: a commit changes the keys of a lost tree node", object.ErrMissing)

// errLostChunkList makes a step start again without the chunk lists in lostReferenceReader.isHidden.
var errLostChunkList = errors.New("the server has lost the chunk list of a replaced value")

// lostReferenceReader records the tree nodes and chunk lists in losses that have been read.
type lostReferenceReader struct {
	object.Reader
	losses *loss.Set
	// isHidden has the chunk lists that count as missing. A value that replaces one is sent whole.
	isHidden map[object.Hash]bool
	mutex    sync.Mutex
	kinds    map[object.Hash]object.Kind
}

func newLostReferenceReader(reader object.Reader, losses *loss.Set, isHidden map[object.Hash]bool) *lostReferenceReader {
	if losses.IsEmpty() {
		losses = nil // its lookups take no lock
	}
	return &lostReferenceReader{Reader: reader, losses: losses, isHidden: isHidden, kinds: map[object.Hash]object.Kind{}}
}

// Read implements object.Reader.
func (r *lostReferenceReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if r.isHidden[hash] {
		return 0, nil, object.NewMissingError(hash)
	}
	kind, body, err := r.Reader.Read(ctx, hash)
	if err == nil && kind != object.KindCommit && r.losses.IsLost(hash) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.kinds[hash] = kind
	}
	return kind, body, err
}

// checkLostReferences follows the walk of reader. It fails unless the server will have each object that reader has recorded.
func (s *sender) checkLostReferences(ctx context.Context, reader *lostReferenceReader) error {
	unsent := slices.DeleteFunc(slices.SortedFunc(maps.Keys(reader.kinds), object.Hash.Compare), s.covered.contains)
	if len(unsent) == 0 || s.readBack == nil { // a repair runs the closure check itself
		return nil
	}
	if err := s.ensureCheck(ctx); err != nil {
		return err
	}
	unreadable, err := s.check.readObjects(ctx, unsent, nil) // the stored progress of an earlier push may predate a restoration
	if err != nil || len(unreadable) == 0 {
		return err
	}
	for _, hash := range unreadable {
		if reader.kinds[hash] == object.KindNode {
			return failure.Errorf(ErrLostParentNode, "a commit changes the keys of tree node %s, whose loss has been accepted, and this "+
				"clone cannot restore the commit that added it; run `bkv repair` in a clone that has that commit, or fetch, start the "+
				"branch again from a remote branch, and cherry-pick the later commits", hash)
		}
		reader.isHidden[hash] = true
	}
	return errLostChunkList
}

// RestoreValues commits those of hashes that the server cannot return. hashes are blobs and chunk lists of r.Local.Store,
// each list after its chunks. losses are the server's accepted losses.
func (r ReadBack) RestoreValues(ctx context.Context, hashes []object.Hash, losses *loss.Set) error {
	if len(hashes) == 0 {
		return nil
	}
	check, err := r.newObjectCheck(ctx, nil)
	if err != nil {
		return err
	}
	isUnreadable := map[object.Hash]bool{}
	var hidden []loss.Entry
	for batch := range slices.Chunk(hashes, readBackBatchSize) {
		unreadable, err := check.listUnreadable(ctx, batch, nil)
		if err != nil {
			return err
		}
		for _, hash := range unreadable {
			isUnreadable[hash] = true
		}
	}
	hashes = slices.DeleteFunc(slices.Clone(hashes), func(hash object.Hash) bool { return !isUnreadable[hash] })
	for _, hash := range hashes {
		if !losses.IsLost(hash) {
			hidden = append(hidden, loss.Entry{Object: hash})
		}
	}
	// A lost list has hidden these chunks. Once it is readable, the closure check finds that the upload of its commit lacks them.
	if err := r.Server.AppendLosses(ctx, hidden); err != nil {
		return err
	}
	_, err = WriteLocalObjects(ctx, r.Server, r.Local.Store, hashes)
	return err
}

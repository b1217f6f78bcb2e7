// Package objectcache fills a cache with the objects of a remote. It decodes deltas, checks closures, and
// holds objects that must not be stored. A Source finds and transfers the records.
package objectcache

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
)

// ErrRejectedCopy is the error with which a StoreFunc asks for another copy of the object.
var ErrRejectedCopy = errors.New("another copy of the object is needed")

// StoreFunc receives an intact record: a standalone one that matches hash, or a delta that passes its checksum. It is called
// concurrently.
type StoreFunc = func(hash object.Hash, record []byte) error

// CopyDownloader passes copies of each of hashes to store until that accepts one, and returns the hashes without such a copy.
// A hash may be abbreviated.
type CopyDownloader func(ctx context.Context, hashes []object.Hash, store StoreFunc) (remaining []object.Hash, err error)

// Source downloads records. It is safe for concurrent use.
type Source interface {
	// DownloadRecords writes a record of each of hashes to the Reader's cache. A hash may be abbreviated, and a record may be a
	// delta. If an object has no copy, it stores the others, adds the remote's accepted losses to the Reader's, and fails.
	DownloadRecords(ctx context.Context, hashes []object.Hash) error
	// ListCopyDownloaders returns functions that together reach every copy on every server.
	ListCopyDownloaders() []CopyDownloader
}

// Reader is an object.Reader that downloads into Cache what that lacks. It is safe for concurrent use.
type Reader struct {
	Cache  backend.Cache
	Losses *loss.Set
	Source Source
}

// Read implements object.Reader.
func (r Reader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := r.Cache.Read(ctx, hash)
	if !errors.Is(err, object.ErrMissing) {
		return kind, body, err
	}
	if err := r.Prefetch(ctx, []object.Hash{hash}); err != nil {
		return 0, nil, err
	}
	return r.Cache.Read(ctx, hash)
}

// NeedsDownload reports whether reading hash would download it.
func (r Reader) NeedsDownload(hash object.Hash) bool {
	found, err := r.Cache.Has(hash)
	return !found && err == nil
}

// ErrAcceptedLoss marks a missing object that the remote lists as given up, and of which a search has found no copy.
var ErrAcceptedLoss = errors.New("its loss has been accepted")

// NewAcceptedLossError returns the error for a read of an object whose loss has been accepted.
func NewAcceptedLossError(hash object.Hash) error {
	return failure.Errorf(failure.ErrCorrupt, "%w: %w; `bkv repair` in a clone that has it restores it",
		object.NewMissingError(hash), ErrAcceptedLoss)
}

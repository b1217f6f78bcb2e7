package backend

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
)

// ObjectSource reads objects by hash, for a lazy clone or for the repair of a clone. It needs no preceding operation.
type ObjectSource interface {
	// NewDownloader returns a Downloader into cache. It performs no I/O. A server that the session's last operation could not
	// use is tried last.
	NewDownloader(cache Cache) Downloader
	// CompleteHistory durably stores all ancestors of commits, which a lazy clone has, and adds them to Local.Graph. It reads
	// them in bulk.
	CompleteHistory(ctx context.Context, commits []object.Hash) error
	// NewCommitLocator returns a CommitLocator whose failures do not affect the session's operations. It performs no I/O.
	NewCommitLocator() CommitLocator
}

// Downloader downloads from either server until its session is closed. It is safe for concurrent use, also beside the
// session's operations.
type Downloader interface {
	// Prefetch fails unless the cache has each of hashes afterwards, verified and as a standalone record. It finds every object
	// of a seen head, indexed or not, and stores the others even if one fails. The error matches object.ErrMissing only if
	// every server has answered and none has the object, and failure.ErrNoIntactCopy if each copy is corrupt.
	Prefetch(ctx context.Context, hashes []object.Hash) error
	// PrefetchHistory downloads in bulk the absent ones of commits, and their ancestors down to about minGeneration. It only saves
	// round trips, so it may store any subset and reports no error.
	PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64)
}

// CommitLocator finds out how safely a remote holds commits. A server that has a commit also has its closure.
type CommitLocator interface {
	// LocateCommits returns a location for each of commits. It fails if no server is usable.
	LocateCommits(ctx context.Context, commits []object.Hash) ([]CommitLocation, error)
}

// CommitLocation is what a remote shows about one commit.
type CommitLocation struct {
	Redundancy Redundancy
	// Upload holds the commit. It is set only if a single server is usable, and the commit is there and not RedundancySaved.
	Upload Upload
}

// Upload is the opaque location of the objects that one push has sent. Its values are comparable.
type Upload interface {
	// ReadSize returns the bytes of those objects. found is false if the upload is corrupt.
	ReadSize(ctx context.Context) (size int64, found bool, err error)
}

// Redundancy says how safely a remote holds the closure of a commit.
type Redundancy int

// The levels of redundancy, in increasing order.
const (
	// RedundancyAbsent means that no usable server has the commit.
	RedundancyAbsent Redundancy = iota
	// RedundancyUnsaved means that one server of a pair lacks it, or that it is provisional on a single server.
	RedundancyUnsaved
	// RedundancyUnconfirmed means that its push was sent to both servers, of which only one is usable now.
	RedundancyUnconfirmed
	RedundancySaved
)

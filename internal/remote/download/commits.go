package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// CommitOptions limit FetchCommits.
type CommitOptions struct {
	// Known are commits at which the walk stops, besides those in the graph.
	Known []object.Hash
	// MaxBytes, if above 0, makes a longer history fail with ErrWalkLimit. The commits of the roots
	// themselves are then stored if they are few.
	MaxBytes int64
	// WholeSliceSize is the length up to which a visited slice's other objects are stored too.
	WholeSliceSize int64
}

// GetEagerHistoryLimit returns the CommitOptions.MaxBytes above which a lazy fetch of refCount refs
// defers their history.
func GetEagerHistoryLimit(server *remote.Server, refCount int) int64 {
	base := server.GetSizes().EagerHistory
	return base + base/12*int64(refCount)
}

// FetchCommits stores the commits that roots lead to, as far as local lacks them, and no other
// object. It skips what is corrupt, and then returns failure.ErrCorrupt after storing the rest.
func FetchCommits(
	ctx context.Context, server *remote.Server, local remote.Local, roots []remote.Link, options CommitOptions,
) error {
	return walkCommits(ctx, server, local, roots, options, local.Store.WriteRecord)
}

func walkCommits(
	ctx context.Context, server *remote.Server, local remote.Local, roots []remote.Link, options CommitOptions, store recordFunc,
) error {
	// The graph holds every ancestor of its commits, so it rejects a link to any older slice. Another
	// known commit does not, and the walk must then not get ahead of the commits that it has seen.
	known := slices.DeleteFunc(slices.Clone(options.Known), local.Graph.Contains)
	hasCommit, isKnown := newCommitFilter(local, known), map[object.Hash]bool{}
	for _, commit := range known {
		isKnown[commit] = true
	}
	var (
		mutex              sync.Mutex
		ranges, rootRanges []remote.FileRange
	)
	walk := sliceWalk{maxBytes: options.MaxBytes, isNeeded: func(link remote.Link) bool { return link.HasCommits && !hasCommit(link) }}
	walk.visit = func(slice lengthlog.Slice, header *remote.Header) ([]remote.Link, error) {
		hasKnown := false
		extents, err := storeEmbedded(server, slice, header, func(hash object.Hash, record []byte) error {
			hasKnown = hasKnown || isKnown[hash]
			return store(hash, record)
		})
		if slice.DataLength <= options.WholeSliceSize {
			extents = []remote.FileRange{remote.GetDataRange(slice, slice.DataLength, 0)}
		}
		if len(extents) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			if ranges = append(ranges, extents...); walk.roundCount == 1 && header.CommitLength <= options.MaxBytes/int64(len(roots)) {
				rootRanges = append(rootRanges, extents...)
			}
		}
		if hasKnown && header.Span > 0 {
			return nil, err
		}
		return header.ListHistoryLinks(len(known) == 0), err
	}
	err := runWalk(ctx, server, &walk, roots)
	for _, extent := range ranges {
		if err == nil {
			err = walk.spend(extent.Length)
		}
	}
	if errors.Is(err, ErrWalkLimit) {
		return cmp.Or(ignoreCorruption(readExtents(ctx, server, rootRanges, store, nil)), err)
	} else if err != nil {
		return err
	}
	return cmp.Or(readExtents(ctx, server, ranges, store, nil), walk.corruption)
}

// storeEmbedded stores the commits in header, and returns the range of the slice's commits if header
// does not hold them.
func storeEmbedded(
	server *remote.Server, slice lengthlog.Slice, header *remote.Header, store recordFunc,
) ([]remote.FileRange, error) {
	recordCount, isIntact, err := storeRecords(header.Commits, store)
	server.ReportProgress(0, int64(len(header.Commits)))
	server.RecordReceived(recordCount, int64(len(header.Commits)))
	if header.CommitLength == 0 || (recordCount > 0 && isIntact) {
		return nil, err
	}
	return []remote.FileRange{remote.GetDataRange(slice, header.CommitLength, 0)}, err
}

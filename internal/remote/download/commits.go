package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// CommitOptions limit FetchCommits.
type CommitOptions struct {
	// Known are commits at which the walk stops, besides those in the graph.
	Known []object.Hash
	// MaxBytes, if above 0, limits the bytes that are read. A longer history fails with ErrWalkLimit, after the commits
	// of each root slice that fit in its share of MaxBytes have been stored.
	MaxBytes int64
	// WholeSliceSize is the extent length up to which all objects of a slice are stored, and not only its commits.
	WholeSliceSize int64
	// MinGeneration, if above 0, ends the walk at each header that embeds only commits of at most that generation.
	MinGeneration int64
	// SaveProgress, if not nil, receives the progress of a long or failed call, and a later call continues from it as Progress.
	// Both require that no other option is set.
	SaveProgress func(CommitProgress)
	Progress     CommitProgress
}

// GetEagerHistoryLimit returns the CommitOptions.MaxBytes above which a lazy fetch of refCount refs
// defers their history.
func GetEagerHistoryLimit(server *remote.Server, refCount int) int64 {
	base := server.GetSizes().EagerHistory
	return base + base/12*int64(refCount)
}

// FetchCommits is FetchSlices for a lazy clone: it stores only the commits of the slices.
func FetchCommits(
	ctx context.Context, server *remote.Server, local remote.Local, roots []remote.Link, options CommitOptions,
) error {
	return walkCommits(ctx, server, local, roots, options, local.Store.WriteRecord)
}

func walkCommits(
	ctx context.Context, server *remote.Server, local remote.Local, roots []remote.Link, options CommitOptions, store recordFunc,
) error {
	// The graph contains all ancestors of its commits, so isNeeded rejects every link behind one of them. A commit in
	// known rejects only the link to itself. If there is one, the walk follows no skip link that could bypass it.
	known := slices.DeleteFunc(slices.Clone(options.Known), local.Graph.Contains)
	hasCommit, isKnown := newCommitFilter(local, known), map[object.Hash]bool{}
	for _, commit := range known {
		isKnown[commit] = true
	}
	var (
		mutex              sync.Mutex
		ranges, rootRanges []remote.FileRange
		extentSlices       []lengthlog.Slice // by FileRange.Index
	)
	isNeeded := func(link remote.Link) bool { return link.HasCommits && !hasCommit(link) }
	tracker := newCommitTracker(server, local, options, isNeeded)
	walk := sliceWalk{maxBytes: options.MaxBytes}
	walk.isNeeded = func(link remote.Link) bool { return isNeeded(link) && !tracker.hasSlice(link.Slice) }
	walk.visit = func(slice lengthlog.Slice, header *remote.Header) ([]remote.Link, error) {
		hasKnown, hasNewer := false, false
		extents, err := storeEmbedded(server, slice, header, func(hash object.Hash, record []byte) error {
			hasKnown = hasKnown || isKnown[hash]
			hasNewer = hasNewer || isNewerCommit(record, options.MinGeneration)
			return store(hash, record)
		})
		if options.MinGeneration > 0 && !hasNewer && len(header.Commits) > 0 && len(extents) == 0 {
			return nil, err
		}
		if slice.DataLength <= options.WholeSliceSize {
			extents = []remote.FileRange{remote.GetDataRange(slice, slice.DataLength, 0)}
		}
		var links []remote.Link
		if !hasKnown || header.Span <= 1 { // the commits of a longer span form a line
			links = header.ListHistoryLinks(len(known) == 0)
		}
		tracker.recordLinks(slice, links)
		if len(extents) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			extents[0].Index, extentSlices = len(extentSlices), append(extentSlices, slice)
			ranges = append(ranges, extents...)
			if walk.roundCount == 1 && header.CommitLength <= options.MaxBytes/int64(len(roots)) {
				rootRanges = append(rootRanges, extents...)
			}
		} else if err == nil {
			err = tracker.recordStored(slice, slice.HeaderLength)
		}
		return links, err
	}
	err := runWalk(ctx, server, &walk, slices.Concat(roots, options.Progress.Pending))
	for _, extent := range ranges {
		if err == nil {
			err = walk.countRead(extent.Length)
		}
	}
	if errors.Is(err, ErrWalkLimit) {
		return cmp.Or(ignoreCorruption(readExtents(ctx, server, rootRanges, store, nil)), err)
	} else if err == nil {
		err = tracker.storeExtents(ctx, server, ranges, extentSlices, store)
	}
	return cmp.Or(tracker.finishWalk(err), err, walk.corruption)
}

// storeEmbedded stores the commits that are embedded in header. If there are none, it returns the range of the
// slice's commits in the data file, which the caller must read.
func storeEmbedded(
	server *remote.Server, slice lengthlog.Slice, header *remote.Header, store recordFunc,
) ([]remote.FileRange, error) {
	embedded, byteCount := decodeRecords(header.Commits), int64(len(header.Commits))
	server.ReportProgress(0, byteCount)
	server.RecordReceived(len(embedded.entries), byteCount)
	err := embedded.storeAll(store)
	if header.CommitLength == 0 || (byteCount > 0 && pack.SumLengths(embedded.entries) == byteCount) {
		return nil, err
	}
	return []remote.FileRange{remote.GetDataRange(slice, header.CommitLength, 0)}, err
}

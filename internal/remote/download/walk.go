package download

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// A round of a walk that needs more than manyHeadersCount headers also reads the small object
// tables between them, which saves most of its requests.
const (
	manyHeadersCount = 64
	maxHeaderGap     = 2 << 10
)

const (
	// maxRoundSize bounds the headers whose links a walk holds at once.
	maxRoundSize = 16384
	// requestCost is the number of bytes that one request counts for in a walk's limit.
	requestCost = 512
)

// ErrWalkLimit marks a walk that would read more than its limit.
var ErrWalkLimit = errors.New("the history is too long")

// sliceWalk is a breadth-first walk of slice headers.
type sliceWalk struct {
	isNeeded func(remote.Link) bool
	// visit is called concurrently, once for each intact header, and returns the links to consider.
	visit func(lengthlog.Slice, *remote.Header) ([]remote.Link, error)
	// onCorruption, if not nil, is called for each corrupt header that has no substitute.
	onCorruption func(lengthlog.Slice)
	// maxBytes, if above 0, limits the reads. The roots are read even if they exceed it.
	maxBytes int64

	spentBytes int64
	roundCount int
	// links has a link to each slice that the walk has reached, by remote.GetSliceID. That of a part is the
	// link to the slice that depends on it.
	links map[lengthlog.ID]*remote.Link
	// index is opened for the first corrupt slice.
	index *SliceIndex
	// corruption is the first corrupt header that has no substitute.
	corruption error
}

// spend accounts for a read of length bytes.
func (w *sliceWalk) spend(length int64) error {
	if w.spentBytes += length + requestCost; w.maxBytes > 0 && w.spentBytes > w.maxBytes {
		return ErrWalkLimit
	}
	return nil
}

// runWalk visits the slices that roots lead to. It may be called again with further roots.
func runWalk(ctx context.Context, server *remote.Server, walk *sliceWalk, roots []remote.Link) error {
	if walk.links == nil {
		walk.links = map[lengthlog.ID]*remote.Link{}
	}
	var queue []lengthlog.Slice
	var limitErr error
	enqueue := func(links []remote.Link, dependent *remote.Link) {
		for _, link := range links {
			id := remote.GetSliceID(link.Slice)
			if walk.links[id] != nil || !walk.isNeeded(link) {
				continue
			}
			walk.links[id] = dependent
			if dependent == nil || !link.Commit.IsZero() {
				walk.links[id] = new(link)
			}
			queue = append(queue, link.Slice)
			limitErr = walk.spend(link.HeaderLength)
		}
	}
	for enqueue(roots, nil); len(queue) > 0; {
		walk.roundCount++
		if walk.roundCount > 1 && limitErr != nil {
			return limitErr
		}
		round := queue[:min(len(queue), maxRoundSize)]
		queue = queue[len(round):]
		links, corruption := make([][]remote.Link, len(round)), make([]error, len(round))
		err := readHeaders(ctx, server, round, func(index int, header *remote.Header, headerErr error) (err error) {
			corruption[index] = headerErr
			if headerErr == nil {
				links[index], err = walk.visit(round[index], header)
			}
			return err
		})
		if err != nil {
			return err
		}
		var corrupt []lengthlog.Slice
		for index, slice := range round {
			enqueue(links[index], walk.links[remote.GetSliceID(slice)])
			if corruption[index] != nil {
				corrupt = append(corrupt, slice)
			}
		}
		substitutes, remaining, err := findSubstitutes(ctx, server, walk, corrupt)
		if err != nil {
			return err
		}
		enqueue(substitutes, nil)
		for _, slice := range remaining {
			walk.corruption = cmp.Or(walk.corruption, corruption[slices.Index(round, slice)])
			if walk.onCorruption != nil {
				walk.onCorruption(slice)
			}
		}
	}
	return nil
}

// readHeaders calls visit, concurrently, with the header of each of round, or else with its corruption.
func readHeaders(
	ctx context.Context, server *remote.Server, round []lengthlog.Slice, visit func(index int, header *remote.Header, corruption error) error,
) error {
	ranges := make([]remote.FileRange, len(round))
	for index, slice := range round {
		ranges[index] = remote.FileRange{Path: remote.GetIndexPath(slice.Pack), Offset: slice.IndexOffset, Length: slice.HeaderLength, Index: index}
	}
	var maxGap int64
	if len(round) > manyHeadersCount {
		maxGap = maxHeaderGap
	}
	return server.ReadRanges(ctx, ranges, maxGap, func(part remote.FileRange, data []byte) error {
		header, err := remote.DecodeHeader(round[part.Index], data)
		if err != nil {
			header, err = server.ReadHeader(ctx, round[part.Index])
		}
		if err != nil && !errors.Is(err, failure.ErrCorrupt) {
			return err
		}
		return visit(part.Index, header, err)
	})
}

package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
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
	isNeeded func(Link) bool
	// visit is called concurrently, once for each intact header, and returns the links to consider.
	visit func(lengthlog.Slice, *Header) ([]Link, error)
	// onDamage, if not nil, is called for each corrupt header that has no substitute.
	onDamage func(lengthlog.Slice)
	// maxBytes, if above 0, limits the reads. The roots are read even if they exceed it.
	maxBytes int64

	spentBytes int64
	roundCount int
	// links has a link to each slice that the walk has reached, by GetSliceID. That of a part is the
	// link to the slice that depends on it.
	links map[lengthlog.ID]*Link
	// index is opened for the first corrupt slice.
	index *SliceIndex
	// damage is the first corrupt header that has no substitute.
	damage error
}

// spend accounts for a read of length bytes.
func (w *sliceWalk) spend(length int64) error {
	if w.spentBytes += length + requestCost; w.maxBytes > 0 && w.spentBytes > w.maxBytes {
		return ErrWalkLimit
	}
	return nil
}

// runWalk visits the slices that roots lead to. It may be called again with further roots.
func (s *Server) runWalk(ctx context.Context, walk *sliceWalk, roots []Link) error {
	if walk.links == nil {
		walk.links = map[lengthlog.ID]*Link{}
	}
	var queue []lengthlog.Slice
	var limitErr error
	enqueue := func(links []Link, dependent *Link) {
		for _, link := range links {
			id := GetSliceID(link.Slice)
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
		links, damage := make([][]Link, len(round)), make([]error, len(round))
		err := s.readHeaders(ctx, round, func(index int, header *Header, headerErr error) (err error) {
			damage[index] = headerErr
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
			enqueue(links[index], walk.links[GetSliceID(slice)])
			if damage[index] != nil {
				corrupt = append(corrupt, slice)
			}
		}
		substitutes, remaining, err := s.findSubstitutes(ctx, walk, corrupt)
		if err != nil {
			return err
		}
		enqueue(substitutes, nil)
		for _, slice := range remaining {
			walk.damage = cmp.Or(walk.damage, damage[slices.Index(round, slice)])
			if walk.onDamage != nil {
				walk.onDamage(slice)
			}
		}
	}
	return nil
}

// readHeaders calls visit, concurrently, with the header of each of round, or else with its damage.
func (s *Server) readHeaders(ctx context.Context, round []lengthlog.Slice, visit func(index int, header *Header, damage error) error) error {
	ranges := make([]fileRange, len(round))
	for index, slice := range round {
		ranges[index] = fileRange{path: getIndexPath(slice.Pack), offset: slice.IndexOffset, length: slice.HeaderLength, index: index}
	}
	var maxGap int64
	if len(round) > manyHeadersCount {
		maxGap = maxHeaderGap
	}
	return s.readRanges(ctx, ranges, maxGap, func(part fileRange, data []byte) error {
		header, err := decodeHeader(round[part.index], data)
		if err != nil {
			header, err = s.readHeader(ctx, round[part.index])
		}
		if err != nil && !errors.Is(err, failure.ErrCorrupt) {
			return err
		}
		return visit(part.index, header, err)
	})
}

func getTableRange(slice lengthlog.Slice, index int) fileRange {
	return fileRange{path: getIndexPath(slice.Pack), offset: slice.GetTableOffset(), length: slice.TableLength, index: index}
}

// getDataRange returns the range of the last length bytes of a slice's data extent.
func getDataRange(slice lengthlog.Slice, length int64, index int) fileRange {
	return fileRange{path: getDataPath(slice.Pack), offset: slice.DataOffset + slice.DataLength - length, length: length, index: index}
}

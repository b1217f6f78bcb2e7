package remote

import (
	"cmp"
	"context"
	"errors"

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
	// onDamage, if not nil, is called concurrently for each damaged header.
	onDamage func(lengthlog.Slice)
	// maxBytes, if above 0, limits the reads. The roots are read even if they exceed it.
	maxBytes int64

	spentBytes int64
	roundCount int
	// damage is the first damaged header.
	damage error
}

// spend accounts for a read of length bytes.
func (w *sliceWalk) spend(length int64) error {
	if w.spentBytes += length + requestCost; w.maxBytes > 0 && w.spentBytes > w.maxBytes {
		return ErrWalkLimit
	}
	return nil
}

func (s *Server) runWalk(ctx context.Context, walk *sliceWalk, roots []Link) error {
	var (
		queue    []lengthlog.Slice
		limitErr error
		seen     = map[lengthlog.ID]bool{}
	)
	enqueue := func(links []Link) {
		for _, link := range links {
			if id := getSliceID(link.Slice); !seen[id] && walk.isNeeded(link) {
				seen[id], queue, limitErr = true, append(queue, link.Slice), walk.spend(link.HeaderLength)
			}
		}
	}
	for enqueue(roots); len(queue) > 0; {
		if walk.roundCount++; walk.roundCount > 1 && limitErr != nil {
			return limitErr
		}
		round := queue[:min(len(queue), maxRoundSize)]
		queue = queue[len(round):]
		links, damage := make([][]Link, len(round)), make([]error, len(round))
		err := s.readHeaders(ctx, round, func(index int, header *Header, headerErr error) (err error) {
			if damage[index] = headerErr; headerErr == nil {
				links[index], err = walk.visit(round[index], header)
			} else if walk.onDamage != nil {
				walk.onDamage(round[index])
			}
			return err
		})
		if err != nil {
			return err
		}
		for index := range round {
			walk.damage = cmp.Or(walk.damage, damage[index])
			enqueue(links[index])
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

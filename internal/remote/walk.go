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

// ErrWalkLimit marks a walk that found more slices than its limit.
var ErrWalkLimit = errors.New("too many slices")

// WalkedSlice is a slice with its header.
type WalkedSlice struct {
	lengthlog.Slice
	// Header is nil if it is damaged, and Damage then says so.
	Header *Header
	Damage error
}

// WalkSlices returns the slices that roots lead to through links that isNeeded accepts. With a limit
// above 0, it fails with ErrWalkLimit if there are more. It is safe for concurrent use.
func (s *Server) WalkSlices(ctx context.Context, roots []Link, isNeeded func(Link) bool, limit int) ([]WalkedSlice, error) {
	var walked []WalkedSlice
	seen := map[lengthlog.Slice]bool{}
	enqueue := func(links []Link) {
		for _, link := range links {
			if !seen[link.Slice] && isNeeded(link) {
				seen[link.Slice], walked = true, append(walked, WalkedSlice{Slice: link.Slice})
			}
		}
	}
	enqueue(roots)
	for start := 0; start < len(walked); {
		if limit > 0 && len(walked) > limit {
			return nil, ErrWalkLimit
		}
		round := slices.Clone(walked[start:])
		if err := s.readHeaders(ctx, round); err != nil {
			return nil, err
		}
		start += copy(walked[start:], round)
		for _, slice := range round {
			if slice.Header != nil {
				enqueue(slice.Header.Dependencies)
				enqueue(slice.Header.Skips)
			}
		}
	}
	return walked, nil
}

func (s *Server) readHeaders(ctx context.Context, round []WalkedSlice) error {
	ranges := make([]fileRange, len(round))
	for index, slice := range round {
		ranges[index] = fileRange{path: getIndexPath(slice.Pack), offset: slice.IndexOffset, length: slice.HeaderLength, index: index}
	}
	var maxGap int64
	if len(round) > manyHeadersCount {
		maxGap = maxHeaderGap
	}
	return s.readRanges(ctx, ranges, maxGap, func(header fileRange, data []byte) (err error) {
		slice := &round[header.index]
		if slice.Header, err = decodeHeader(slice.Slice, data); err != nil {
			slice.Header, err = s.readHeader(ctx, slice.Slice)
		}
		if errors.Is(err, failure.ErrCorrupt) {
			slice.Damage, err = err, nil
		}
		return err
	})
}

// findDamage returns the first damage among slices, or nil.
func findDamage(walked []WalkedSlice) (damage error) {
	for _, slice := range walked {
		damage = cmp.Or(damage, slice.Damage)
	}
	return damage
}

func getTableRange(slice lengthlog.Slice, index int) fileRange {
	return fileRange{path: getIndexPath(slice.Pack), offset: slice.GetTableOffset(), length: slice.TableLength, index: index}
}

// getDataRange returns the range of the last length bytes of a slice's data extent.
func getDataRange(slice lengthlog.Slice, length int64, index int) fileRange {
	return fileRange{path: getDataPath(slice.Pack), offset: slice.DataOffset + slice.DataLength - length, length: length, index: index}
}

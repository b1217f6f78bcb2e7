package download

import (
	"cmp"
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	// maxRoundSize bounds the number of headers that a walk reads in one round, and so its memory.
	maxRoundSize = 16384
	// requestCost is the overhead in bytes that each request adds to sliceWalk.spentBytes.
	requestCost = 512
)

// ErrWalkLimit marks a walk that would read more than its limit.
var ErrWalkLimit = errors.New("the history is too long")

// sliceWalk is a breadth-first walk of slice headers.
type sliceWalk struct {
	// isNeeded reports whether the walk follows a link.
	isNeeded func(remote.Link) bool
	// visit is called concurrently, once for each intact header, and returns the links to consider.
	visit func(lengthlog.Slice, *remote.Header) ([]remote.Link, error)
	// onCorruption, if not nil, is called for each corrupt header that has no substitute.
	onCorruption func(lengthlog.Slice)
	// maxBytes, if above 0, limits the bytes that the walk reads. The headers of the roots are read even if they exceed it.
	maxBytes int64

	spentBytes int64
	roundCount int
	// links maps the remote.GetSliceID of each reached slice to the link by which the walk reached it. A part maps to
	// the link of its upload's last slice, because a substitute replaces a whole upload.
	links map[lengthlog.ID]*remote.Link
	// index is opened for the first corrupt slice.
	index *SliceIndex
	// corruption describes the first corrupt header that has no substitute.
	corruption error
}

// countRead adds a read of length bytes to spentBytes, and returns ErrWalkLimit if that exceeds maxBytes.
func (w *sliceWalk) countRead(length int64) error {
	w.spentBytes += length + requestCost
	if w.maxBytes > 0 && w.spentBytes > w.maxBytes {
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
			limitErr = walk.countRead(link.HeaderLength)
		}
	}
	for enqueue(roots, nil); len(queue) > 0; {
		walk.roundCount++
		if walk.roundCount > 1 && limitErr != nil {
			return limitErr
		}
		round := queue[:min(len(queue), maxRoundSize)]
		queue = queue[len(round):]
		links, isCorrupt := make([][]remote.Link, len(round)), make([]bool, len(round))
		err := server.VisitHeaders(ctx, round, func(index int, header *remote.Header, _ remote.Integrity) (err error) {
			isCorrupt[index] = header == nil
			if header != nil {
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
			if isCorrupt[index] {
				corrupt = append(corrupt, slice)
			}
		}
		substitutes, remaining, err := findSubstitutes(ctx, server, walk, corrupt)
		if err != nil {
			return err
		}
		enqueue(substitutes, nil)
		for _, slice := range remaining {
			walk.corruption = cmp.Or(walk.corruption, remote.NewCorruptHeaderError(slice))
			if walk.onCorruption != nil {
				walk.onCorruption(slice)
			}
		}
	}
	return nil
}

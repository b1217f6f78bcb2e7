package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// maxSpan is the largest number of pushes whose commits one header holds.
const maxSpan = 64

// getSpan returns the number of pushes whose commits the header at depth holds if they fit: the
// largest power of 4 that divides depth.
func getSpan(depth int64) (span int64) {
	for span = 1; span < maxSpan && depth%(4*span) == 0; {
		span *= 4
	}
	return span
}

// getEmbeddingLimit bounds Header.Commits, which a full clone reads in vain.
func getEmbeddingLimit(span int64) int { return 384 + 140*int(span) }

// embedCommits fills h.Commits and h.Span as far as the limits allow. own are the commits of the
// slice, with its head last. It is an optimization, so a commit that cannot be read only ends it.
func (h *Header) embedCommits(ctx context.Context, store Store, own []object.Hash) {
	var records []byte
	maxSize := getEmbeddingLimit(getSpan(h.Depth))
	for hash := own[len(own)-1]; getSpan(h.Depth) > 1 && len(records) <= maxSize; {
		for _, link := range h.Skips {
			span := h.Depth - link.Depth
			isAligned := span > 1 && span == getSpan(span) && h.Depth%span == 0
			if isAligned && link.Commit == GetCommitID(hash) && len(records) > 0 && len(records) <= getEmbeddingLimit(span) {
				h.Span, h.Commits = span, slices.Clip(records)
			}
		}
		commit, err := object.ReadCommit(ctx, store, hash)
		if err != nil || len(commit.Parents) != 1 || h.Span == getSpan(h.Depth) {
			break
		}
		if records, err = store.AppendRecord(records, hash); err != nil {
			break
		}
		hash = commit.Parents[0]
	}
	if h.Span > 0 {
		return
	}
	records = nil
	for _, hash := range own {
		var err error
		if records, err = store.AppendRecord(records, hash); err != nil || len(records) > getEmbeddingLimit(1) {
			return
		}
	}
	h.Commits = records
}

// listHistoryLinks returns the links that lead to the ancestors of the commits in h's slice and in
// h.Commits. With isSpeculative it adds the older headers that those will probably lead to.
func (h *Header) listHistoryLinks(isSpeculative bool) (links []Link) {
	if h.Span == 0 {
		links = slices.Clone(h.Dependencies)
	}
	next := h.Depth - max(h.Span, 1)
	for _, link := range h.Skips {
		isRequired := h.Span > 0 && link.Depth == h.Depth-h.Span
		if isRequired || (isSpeculative && (link.Depth == next || (link.Depth < next && link.Depth%maxSpan == 0))) {
			links, next = append(links, link), link.Depth-getSpan(link.Depth)
		}
	}
	return links
}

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
func (s *Server) GetEagerHistoryLimit(refCount int) int64 {
	base := s.environment.Sizes.EagerHistory
	return base + base/12*int64(refCount)
}

// FetchCommits stores the commits that roots lead to, as far as local lacks them, and no other
// object. It skips what is damaged, and then returns failure.ErrCorrupt after storing the rest.
func (s *Server) FetchCommits(ctx context.Context, local Local, roots []Link, options CommitOptions) error {
	return s.walkCommits(ctx, local, roots, options, local.Store.WriteRecord)
}

func (s *Server) walkCommits(ctx context.Context, local Local, roots []Link, options CommitOptions, store recordFunc) error {
	// The graph holds every ancestor of its commits, so it rejects a link to any older slice. Another
	// known commit does not, and the walk must then not get ahead of the commits that it has seen.
	known := slices.DeleteFunc(slices.Clone(options.Known), local.Graph.Contains)
	hasCommit, isKnown := local.newCommitFilter(known), map[object.Hash]bool{}
	for _, commit := range known {
		isKnown[commit] = true
	}
	var (
		mutex              sync.Mutex
		ranges, rootRanges []fileRange
	)
	walk := sliceWalk{maxBytes: options.MaxBytes, isNeeded: func(link Link) bool { return link.HasCommits && !hasCommit(link) }}
	walk.visit = func(slice lengthlog.Slice, header *Header) ([]Link, error) {
		hasKnown := false
		extents, err := s.storeEmbedded(slice, header, func(hash object.Hash, record []byte) error {
			hasKnown = hasKnown || isKnown[hash]
			return store(hash, record)
		})
		if slice.DataLength <= options.WholeSliceSize {
			extents = []fileRange{getDataRange(slice, slice.DataLength, 0)}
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
		return header.listHistoryLinks(len(known) == 0), err
	}
	err := s.runWalk(ctx, &walk, roots)
	for _, extent := range ranges {
		if err == nil {
			err = walk.spend(extent.length)
		}
	}
	if errors.Is(err, ErrWalkLimit) {
		return cmp.Or(ignoreDamage(s.readExtents(ctx, rootRanges, store, nil)), err)
	} else if err != nil {
		return err
	}
	return cmp.Or(s.readExtents(ctx, ranges, store, nil), walk.damage)
}

// storeEmbedded stores the commits in header, and returns the range of the slice's commits if header
// does not hold them.
func (s *Server) storeEmbedded(slice lengthlog.Slice, header *Header, store recordFunc) ([]fileRange, error) {
	recordCount, isIntact, err := storeRecords(header.Commits, store)
	s.environment.OnProgress(0, int64(len(header.Commits)))
	s.noteReceived(recordCount, int64(len(header.Commits)))
	if header.CommitLength == 0 || (recordCount > 0 && isIntact) {
		return nil, err
	}
	return []fileRange{getDataRange(slice, header.CommitLength, 0)}, err
}

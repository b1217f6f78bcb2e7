package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// maxSpan is the largest number of pushes whose commits one header holds.
const maxSpan = 64

// maxBytesPerMergedPush has room for about five commits.
const maxBytesPerMergedPush = 1 << 10

// getSpan returns the number of pushes whose commits the header at depth holds if they fit: the
// largest power of 4 that divides depth.
func getSpan(depth int64) (span int64) {
	for span = 1; span < maxSpan && depth%(4*span) == 0; {
		span *= 4
	}
	return span
}

// getEmbeddingLimit bounds Header.Commits, which a full clone downloads but does not use.
func getEmbeddingLimit(span int64) int { return 384 + 140*int(span) }

// EmbedCommits fills h.Commits and h.Span as far as the limits allow. own are the commits of the
// slice, with its head last. It is an optimization, so a commit that cannot be read only ends it.
func (h *Header) EmbedCommits(ctx context.Context, store Store, own []object.Hash) {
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
	if h.Span == 0 {
		h.Commits = readRecordsWithin(store, own, getEmbeddingLimit(1))
	}
}

// EmbedMergedCommits gives h a Span of 1, with the commits that head adds to parent, the commit of the previous slice
// of the chain. A lazy fetch then reads one header instead of one for each of pushCount merged pushes. h stays as it is
// if the commits exceed maxBytesPerMergedPush on average, or cannot be read.
func (h *Header) EmbedMergedCommits(ctx context.Context, local Local, head, parent object.Hash, pushCount int) {
	commits, _, err := local.Graph.ListNew(ctx, []object.Hash{head}, []object.Hash{parent})
	if err != nil {
		return
	}
	if records := readRecordsWithin(local.Store, commits, pushCount*maxBytesPerMergedPush); records != nil {
		h.Span, h.Commits = 1, records
	}
}

// readRecordsWithin returns the records of hashes, or nil if they exceed maxSize bytes or cannot be read.
func readRecordsWithin(store Store, hashes []object.Hash, maxSize int) (records []byte) {
	for _, hash := range hashes {
		var err error
		if records, err = store.AppendRecord(records, hash); err != nil || len(records) > maxSize {
			return nil
		}
	}
	return records
}

// ListHistoryLinks returns the links that lead to the ancestors of the commits in h's slice and in
// h.Commits. With isSpeculative it adds the older headers that those will probably lead to.
func (h *Header) ListHistoryLinks(isSpeculative bool) (links []Link) {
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

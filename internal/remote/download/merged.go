package download

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	// MaxPreviousRefCount bounds the earlier heads of a ref that ListMerged reads.
	MaxPreviousRefCount = 16
	// ListMerged follows the dependencies of a merge that has at most maxFollowedCount of them, for at most
	// maxMergedRoundCount round trips. A leader adds one such merge on top of its large merge for each race that it loses.
	maxFollowedCount    = 3
	maxMergedRoundCount = 5
)

// ListMerged returns some ancestors of ref's head: the commits of its recent pushes, and their parents.
// It does not read the slices of the merged offers, which may be hundreds, nor a slice that an earlier call has read.
func ListMerged(
	ctx context.Context, server *remote.Server, local remote.Local, ref lengthlog.Ref,
) (map[object.Hash]bool, error) {
	var (
		queue     []lengthlog.Slice
		scanned   []lengthlog.Slice
		stack     []object.Hash
		extents   []remote.FileRange
		commits   = &server.RecentCommits.Objects
		isQueued  = map[lengthlog.Slice]bool{}
		store     = newMemoryWriter(commits)
		hasCommit = newCommitFilter(local, ListReadableHeads(server, local))
		isOffered = getOfferedSlices(server)
	)
	enqueue := func(link remote.Link) {
		_, isScanned := server.RecentCommits.Scanned.Load(link.Slice)
		if link.HasCommits && !isScanned && !isQueued[link.Slice] && !hasCommit(link) {
			isQueued[link.Slice], queue = true, append(queue, link.Slice)
		}
	}
	for _, recent := range listRecentRefs(server, ref) {
		stack = append(stack, recent.Head)
		enqueue(remote.NewLink(recent.Slice, recent.Head))
	}
	for roundCount := 0; len(queue) > 0 && roundCount < maxMergedRoundCount; roundCount++ {
		round := queue
		queue = nil
		headers, err := server.ReadHeaders(ctx, round)
		if err != nil {
			return nil, err
		}
		for index, header := range headers {
			if header == nil {
				continue // it is corrupt
			}
			scanned = append(scanned, round[index])
			ranges, err := storeEmbedded(server, round[index], header, store)
			if extents = append(extents, ranges...); err != nil {
				return nil, err
			}
			for position, link := range header.Skips {
				if round[index] == ref.Slice && link.Depth == header.Depth-1-int64(position) {
					enqueue(link)
				}
			}
			for _, link := range header.Dependencies {
				if count := len(header.Dependencies); count > 1 && count <= maxFollowedCount && !isOffered[link.Slice] {
					enqueue(link)
				}
			}
		}
	}
	if err := ignoreCorruption(readExtents(ctx, server, extents, store, nil)); err != nil {
		return nil, err
	}
	for _, slice := range scanned {
		server.RecentCommits.Scanned.Store(slice, nil)
	}
	merged := map[object.Hash]bool{}
	for len(stack) > 0 {
		hash := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !merged[hash] {
			merged[hash] = true
			if commit, err := object.ReadCommit(ctx, commits, hash); err == nil {
				stack = append(stack, commit.Parents...)
			}
		}
	}
	return merged, nil
}

// listRecentRefs returns ref and its earlier states since the checkpoint, newest first. Each head descends from the
// next: the list ends at an entry of a repair, since only such an entry can move a ref to a non-descendant.
func listRecentRefs(server *remote.Server, ref lengthlog.Ref) []lengthlog.Ref {
	refs, token, name := []lengthlog.Ref{ref}, ref.Token, ""
	records := server.GetRecords()
	for index := len(records) - 1; index >= 0 && len(refs) <= MaxPreviousRefCount; index-- {
		record := &records[index]
		if record.Nonce != token {
			continue
		}
		position := slices.IndexFunc(record.Updates, func(update lengthlog.Update) bool {
			return update.Name == name || (name == "" && update.Head == ref.Head)
		})
		if position < 0 || record.After.IsStale() || remote.IsCopyAuthor(record.Author) {
			break
		}
		update := record.Updates[position]
		if name != "" {
			refs = append(refs, record.GetRef(update))
		}
		token, name = update.Expected, update.Name
	}
	return refs
}

// getOfferedSlices returns the slices of the mergeable pushes since the checkpoint.
func getOfferedSlices(server *remote.Server) map[lengthlog.Slice]bool {
	offered := map[lengthlog.Slice]bool{}
	for _, record := range server.GetRecords() {
		if record.Mergeable && len(record.Updates) == 1 {
			offered[record.Updates[0].Slice] = true
		}
	}
	return offered
}

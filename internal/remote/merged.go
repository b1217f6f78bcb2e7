package remote

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

const (
	// maxPreviousRefCount bounds the earlier heads of a ref that ListMerged reads.
	maxPreviousRefCount = 16
	// ListMerged follows the dependencies of merges with up to maxFollowedCount of them, for up to
	// maxMergedRoundCount round trips. A leader that has lost races wraps its large merge in such merges.
	maxFollowedCount    = 3
	maxMergedRoundCount = 5
)

// recentCommits caches what ListMerged has read in one session. It is safe for concurrent use.
type recentCommits struct {
	objects object.Memory
	// scanned has each lengthlog.Slice whose commits are in objects.
	scanned sync.Map
}

// ListMerged returns some ancestors of ref's head: the commits of its recent pushes, and their parents.
// It reads none of the offers that those merge, of which there may be hundreds, and no slice twice.
func (s *Server) ListMerged(ctx context.Context, local Local, ref lengthlog.Ref) (map[object.Hash]bool, error) {
	var (
		queue     []lengthlog.Slice
		scanned   []lengthlog.Slice
		stack     []object.Hash
		extents   []fileRange
		commits   = &s.recentCommits.objects
		isQueued  = map[lengthlog.Slice]bool{}
		store     = newMemoryWriter(commits)
		hasCommit = local.newCommitFilter(s.ListReadableHeads(local))
		isOffered = s.getOfferedSlices()
	)
	enqueue := func(link Link) {
		_, isScanned := s.recentCommits.scanned.Load(link.Slice)
		if link.HasCommits && !isScanned && !isQueued[link.Slice] && !hasCommit(link) {
			isQueued[link.Slice], queue = true, append(queue, link.Slice)
		}
	}
	for _, recent := range s.listRecentRefs(ref) {
		stack = append(stack, recent.Head)
		enqueue(NewLink(recent.Slice, recent.Head))
	}
	for roundCount := 0; len(queue) > 0 && roundCount < maxMergedRoundCount; roundCount++ {
		round, headers := queue, make([]*Header, len(queue))
		queue = nil
		err := s.readHeaders(ctx, round, func(index int, header *Header, _ error) error {
			headers[index] = header
			return nil
		})
		if err != nil {
			return nil, err
		}
		for index, header := range headers {
			if header == nil {
				continue // it is damaged
			}
			scanned = append(scanned, round[index])
			ranges, err := s.storeEmbedded(round[index], header, store)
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
	if err := ignoreDamage(s.readExtents(ctx, extents, store, nil)); err != nil {
		return nil, err
	}
	for _, slice := range scanned {
		s.recentCommits.scanned.Store(slice, nil)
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

// listRecentRefs returns ref, and the states that it replaced since the checkpoint, newest first. Each
// head descends from the next, because the list ends at an entry of a repair, which can move a ref otherwise.
func (s *Server) listRecentRefs(ref lengthlog.Ref) []lengthlog.Ref {
	refs, token, name := []lengthlog.Ref{ref}, ref.Token, ""
	records := s.view.replay.Records
	for index := len(records) - 1; index >= 0 && len(refs) <= maxPreviousRefCount; index-- {
		record := &records[index]
		if record.Nonce != token {
			continue
		}
		position := slices.IndexFunc(record.Updates, func(update lengthlog.Update) bool {
			return update.Name == name || (name == "" && update.Head == ref.Head)
		})
		if position < 0 || !record.After.Mark.IsZero() || IsCopyAuthor(record.Author) {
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
func (s *Server) getOfferedSlices() map[lengthlog.Slice]bool {
	offered := map[lengthlog.Slice]bool{}
	for _, record := range s.view.replay.Records {
		if record.Mergeable && len(record.Updates) == 1 {
			offered[record.Updates[0].Slice] = true
		}
	}
	return offered
}

package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// restoreEarlierHeads restores the heads that no server's refs show any more. While a server is intact it
// has every saved head (I8), so maintenance looks for them only if both have lost data.
func (s *step) restoreEarlierHeads(ctx context.Context, r *replica) error {
	if !s.mode.isCommand() && s.hadIntactServer {
		return nil
	}
	candidates, err := s.listEarlierHeads(ctx, r)
	if err != nil {
		return err
	}
	countBefore := r.report.MovedRefCount
	if err := s.restoreHeads(ctx, r, candidates); err != nil {
		return err
	}
	if r.peer == nil || r.report.MovedRefCount == countBefore {
		return nil
	}
	return s.replicateHeads(ctx, r.peer)
}

func (s *step) listEarlierHeads(ctx context.Context, r *replica) (candidates []candidate, err error) {
	if s.isLossAccepted() {
		for _, head := range s.acceptance.undecidedHeads {
			candidates = append(candidates, newCandidate(r, head.Name, lengthlog.Ref{Head: head.Commit}))
		}
		return candidates, nil
	}
	if r.server.IsStale() {
		if candidates, err = salvageHeads(ctx, r); err != nil {
			return nil, err
		}
	}
	known, err := s.listKnownHeads(ctx, r)
	if err == nil && !r.wasStale {
		known, err = s.rewriteDiscardedHeads(ctx, r, known)
	}
	return append(candidates, known...), err
}

// listKnownHeads returns the heads that this clone has seen on the remote, and that r may lack. It omits a branch
// head that only ServerState has, which may be a part of a push of several refs (promise 2).
func (s *step) listKnownHeads(ctx context.Context, r *replica) ([]candidate, error) {
	var candidates []candidate
	for _, head := range sliceutil.RemoveDuplicates(slices.Clone(s.tracked)) {
		// A tag reaches the second server only from the first, so that the two cannot differ.
		isTagOfSecond := lengthlog.IsTag(head.Name) && r.server.GetFormat().Index == 1
		if isTagOfSecond || r.tables.Refs[head.Name].Head == head.Commit {
			continue
		}
		next := newCandidate(r, head.Name, lengthlog.Ref{Head: head.Commit, Slice: r.server.State.Refs[head.Name].Slice})
		wasSaved := r.peer != nil && r.server.State.HasSeenHead(head) && r.peer.server.State.HasSeenHead(head)
		next.isOptional = s.hadIntactServer && r.server.GetFormat().Count == 2 && !wasSaved
		candidates = append(candidates, next)
	}
	intact := r
	if r.wasStale && r.hasIntactPeer() {
		intact = r.peer
	} else if r.wasStale {
		return candidates, nil
	}
	// Comparing an old head with its ref may download a very long history. So unless the clone has that history, a
	// candidate counts as included if the intact server has its commit.
	closureSlices, err := intact.findSlices(ctx, listCommitIDs(listCandidateReferences(candidates)))
	return slices.DeleteFunc(candidates, func(next candidate) bool {
		current, hasRef := intact.tables.Refs[next.name]
		return hasRef && len(closureSlices[next.Commit]) > 0 && !s.local.Graph.Contains(current.Head)
	}), err
}

// salvageHeads returns the heads that r's record may no longer give: those of its earlier checkpoints, and
// those of entries that are refused only because an earlier entry is gone.
func salvageHeads(ctx context.Context, r *replica) (candidates []candidate, err error) {
	if r.hasIntactPeer() {
		return nil, nil
	}
	tables, err := r.server.ReadEarlierRefs(ctx)
	if err != nil {
		return nil, err
	}
	if r.scrub.IsRecordCorrupt {
		replay := newLenientReplay(r.tables)
		if err := r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, replay.applyRecord); err != nil {
			return nil, err
		}
		tables = slices.Insert(tables, 0, replay.refs)
	}
	for _, refs := range tables {
		for _, name := range slices.Sorted(maps.Keys(refs)) {
			candidates = append(candidates, newCandidate(r, name, refs[name]))
		}
	}
	return candidates, nil
}

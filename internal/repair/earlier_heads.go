package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// restoreEarlierHeads restores the heads that no server's refs show any more. While a server is intact it
// has every saved head (I8), so maintenance looks for them only if both have lost data.
func (s *step) restoreEarlierHeads(ctx context.Context, r *replica) error {
	if !s.mode.isCommand() && s.hadIntactServer && len(r.storedLostHeads) == 0 {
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
	hasCopied, err := s.copyRetainedCommits(ctx, r)
	if hasCopied {
		err = s.restoreHeads(ctx, r, candidates)
	}
	if err != nil {
		return err
	}
	if err := s.ignoreDiscardedHeads(ctx, r); err != nil {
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
			if !r.isTagOfSecond(head.Name) {
				candidates = append(candidates, newCandidate(r, head.Name, lengthlog.Ref{Head: head.Commit}))
			}
		}
		return candidates, nil
	}
	if r.server.IsStale() {
		if candidates, err = salvageHeads(ctx, r); err != nil {
			return nil, err
		}
		for _, lost := range r.storedLostHeads {
			candidates = append(candidates, newCandidate(r, lost.Name, lengthlog.Ref{Head: lost.Commit, Slice: lost.Slice}))
		}
	}
	known, err := s.listKnownHeads(ctx, r)
	if err == nil {
		known, err = s.rewriteDiscardedHeads(ctx, r, known)
	}
	return append(candidates, known...), err
}

// isTagOfSecond reports whether name is a tag that r gets only from the first server, so that the two cannot differ.
func (r *replica) isTagOfSecond(name string) bool {
	return lengthlog.IsTag(name) && r.server.GetFormat().Index == 1
}

// listKnownHeads returns the heads that this clone has seen on the remote, and that r may lack. It omits a branch
// head that only ServerState has, which may be a part of a push of several refs (promise 2).
func (s *step) listKnownHeads(ctx context.Context, r *replica) ([]candidate, error) {
	var candidates []candidate
	for _, head := range sliceutil.RemoveDuplicates(slices.Concat(s.tracked, s.savedHeads)) {
		if r.isTagOfSecond(head.Name) || r.tables.Refs[head.Name].Head == head.Commit {
			continue
		}
		next := newCandidate(r, head.Name, lengthlog.Ref{Head: head.Commit, Slice: r.server.State.Refs[head.Name].Slice})
		wasSaved := r.peer != nil && (r.server.State.HasLastSeenHead(head) && r.peer.server.State.HasLastSeenHead(head) ||
			slices.Contains(r.server.State.LostHeads, head) || slices.Contains(r.peer.server.State.LostHeads, head))
		next.isOptional = s.hadIntactServer && r.server.GetFormat().Count == 2 && !wasSaved && !slices.Contains(s.savedHeads, head)
		candidates = append(candidates, next)
	}
	intact := r
	if r.wasStale && r.hasIntactPeer() {
		intact = r.peer
	} else if r.wasStale {
		return candidates, nil
	}
	// Comparing an old head with its ref may download a very long history. So unless the clone has that history, the length
	// record of the intact server decides first.
	var undecided []remote.Head
	for _, next := range candidates {
		if current, hasRef := intact.tables.Refs[next.name]; hasRef && !s.local.Graph.Contains(current.Head) {
			undecided = append(undecided, next.getHead())
		}
	}
	fates, err := intact.readHeadFates(ctx, undecided)
	return slices.DeleteFunc(candidates, func(next candidate) bool { return fates[next.getHead()] == headIncluded }), err
}

// headFate is what a length record shows of a head.
type headFate int

const (
	// headUnknown is a head that the ref has never had, or that a diverged head has replaced.
	headUnknown headFate = iota
	// headIncluded is a head after which the ref has only moved forward.
	headIncluded
	// headDiscarded is a head after which an accepted loss has moved the ref.
	headDiscarded
)

func (r *replica) readHeadFates(ctx context.Context, heads []remote.Head) (map[remote.Head]headFate, error) {
	moves, err := r.server.ReadForcedMoves(ctx, heads, r.summary.Position.Offset)
	fates := map[remote.Head]headFate{}
	for head, forced := range moves {
		switch {
		case len(forced) == 0:
			fates[head] = headIncluded
		case forced[0].Author == lossAuthor:
			fates[head] = headDiscarded
		default:
			fates[head] = headUnknown
		}
	}
	return fates, err
}

// ignoreDiscardedHeads removes from the lost heads of r those whose loss has been accepted.
func (s *step) ignoreDiscardedHeads(ctx context.Context, r *replica) error {
	if len(r.lostHeads) == 0 {
		return nil
	}
	if err := s.readAcceptedLosses(ctx); err != nil {
		return err
	}
	for _, other := range s.replicas {
		fates, err := other.readHeadFates(ctx, slices.DeleteFunc(r.listLostHeads(), r.isPeerHead))
		if err != nil {
			return err
		}
		for _, head := range r.listLostHeads() {
			if fates[head] == headDiscarded || (!s.acceptsLoss && s.lossList.IsDiscarded(head.Name, head.Commit) && !r.isPeerHead(head)) {
				delete(r.lostHeads, head)
				s.result.Superseded = append(s.result.Superseded, head)
			}
		}
	}
	return nil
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
	replay := newLenientReplay(r.tables)
	if r.scrub.IsRecordCorrupt {
		if err := r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, replay.applyRecord); err != nil {
			return nil, err
		}
		replay.proveByCheckpoints(tables)
		tables = slices.Insert(tables, 0, replay.listRefTables()...)
	}
	for _, refs := range tables {
		for _, name := range slices.Sorted(maps.Keys(refs)) {
			next := newCandidate(r, name, refs[name])
			next.isUnproven = replay.isUnproven(refs[name].Token)
			next.isOptional = next.isUnproven
			candidates = append(candidates, next)
		}
	}
	return candidates, nil
}

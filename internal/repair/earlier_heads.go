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
	if !s.isCommand && s.hadIntactServer {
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
	if s.isLossAccepted {
		for _, head := range s.undecidedHeads {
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
		known, err = s.rewriteGivenUpHeads(ctx, r, known)
	}
	return append(candidates, known...), err
}

// listKnownHeads returns the heads that this clone has seen on the remote, and that r may lack.
func (s *step) listKnownHeads(ctx context.Context, r *replica) ([]candidate, error) {
	heads := slices.Clone(s.options.Tracked)
	for _, other := range s.replicas {
		state := other.server.State
		for _, name := range slices.Sorted(maps.Keys(state.Refs)) {
			if head := (remote.Head{Name: name, Commit: state.Refs[name].Head}); state.HasDurableHead(head) {
				heads = append(heads, head)
			}
		}
	}
	var candidates []candidate
	for _, head := range sliceutil.RemoveDuplicates(heads) {
		// A tag reaches the second server only from the first, so that the two cannot differ.
		isTagOfSecond := isTag(head.Name) && r.server.GetFormat().Index == 1
		if isTagOfSecond || r.tables.Refs[head.Name].Head == head.Commit {
			continue
		}
		next := newCandidate(r, head.Name, lengthlog.Ref{Head: head.Commit, Slice: r.server.State.Refs[head.Name].Slice})
		wasSaved := r.peer != nil && r.server.State.HasDurableHead(head) && r.peer.server.State.HasDurableHead(head)
		next.isOptional = s.hadIntactServer && r.server.GetFormat().Count == 2 && !wasSaved
		candidates = append(candidates, next)
	}
	intact := r
	if r.wasStale && r.hasIntactPeer() {
		intact = r.peer
	} else if r.wasStale {
		return candidates, nil
	}
	// The history since an old head may be very long. An intact server that holds the head's commit has
	// not lost it, so that history is read only if the clone has it.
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

// lenientReplay replays a length record from which entries are missing. An update expects only a token that its author
// has read from the ref, except in an offer, its cancellation or a label. So the first entry that expects a token was
// accepted, even if the entry that set the token is missing.
type lenientReplay struct {
	packs lengthlog.Tables
	refs  map[string]lengthlog.Ref
	// seen has the nonces of entries, replaced the tokens that an update has expected, and offered the
	// heads of mergeable entries.
	seen     recentSet[lengthlog.ID]
	replaced recentSet[refToken]
	offered  recentSet[remote.Head]
}

type refToken struct {
	name  string
	token lengthlog.ID
}

func newLenientReplay(packs lengthlog.Tables) *lenientReplay {
	return &lenientReplay{packs: packs, refs: map[string]lengthlog.Ref{}}
}

func (l *lenientReplay) applyRecord(record *lengthlog.Record) error {
	l.seen.add(record.Nonce)
	isAccepted := l.packs.HasCommitted(record) || (record.Void && record.Epoch > record.After.Position.Epoch)
	for _, update := range record.Updates {
		head := remote.Head{Name: update.Name, Commit: update.Head}
		if record.Mergeable {
			l.offered.add(head)
		}
		if update.Expected.IsZero() {
			isAccepted = isAccepted && l.refs[update.Name].Token.IsZero()
		} else if l.replaced.contains(refToken{update.Name, update.Expected}) {
			isAccepted = false
		} else if l.offered.contains(head) {
			isAccepted = isAccepted && (l.seen.contains(update.Expected) || l.refs[update.Name].Token == update.Expected)
		}
	}
	for _, update := range record.Updates {
		if isAccepted {
			l.replaced.add(refToken{update.Name, update.Expected})
			l.refs[update.Name] = record.GetRef(update)
		}
	}
	return nil
}

// recentSetSize is the number of most recent members that a recentSet is sure to have.
const recentSetSize = 100_000

// recentSet is a set that drops its oldest members. The zero value is empty.
type recentSet[T comparable] struct{ current, previous map[T]bool }

func (s *recentSet[T]) add(member T) {
	if s.current == nil || len(s.current) == recentSetSize {
		s.current, s.previous = map[T]bool{}, s.current
	}
	s.current[member] = true
}

func (s *recentSet[T]) contains(member T) bool { return s.current[member] || s.previous[member] }

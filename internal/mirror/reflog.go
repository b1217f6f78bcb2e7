package mirror

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/timeline"
)

// RefMove is a change of a ref, with the servers on which the ref has had the new head.
type RefMove struct {
	remote.RefMove
	URLs []string
}

// ListRefMoves returns the moves of the selected refs, newest first. The moves of one server keep their
// order, and the authors' clocks interleave those that only one server has. It skips a server that has
// lost data, and succeeds if one server can be read; see CheckReadComplete.
func (s *Session) ListRefMoves(ctx context.Context, patterns Patterns) ([]RefMove, error) {
	if err := s.load(ctx, lengthlog.Selection{}); err != nil {
		return nil, err
	}
	lists := make([][]remote.RefMove, len(s.members))
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		moves, err := m.ListRefMoves(ctx, patterns.NewMatcher())
		if err == nil {
			lists[slices.Index(s.members, m)] = moves
		}
		return err
	})
	if len(s.listUsable()) == 0 {
		return nil, s.getFailure(ctx)
	}
	// The longer record comes first: a restored server has only the repair's move in place of many.
	first := 0
	if last := len(lists) - 1; len(lists[last]) > len(lists[0]) {
		first = last
	}
	var common, others []RefMove
	indexes := map[remote.Head]int{}
	for index, move := range lists[first] {
		indexes[move.Head], common = index, append(common, RefMove{move, []string{s.members[first].URL}})
	}
	if peer := s.getPeer(s.members[first]); peer != nil {
		for _, move := range lists[1-first] {
			index, found := indexes[move.Head]
			if !found {
				others = append(others, RefMove{move, []string{peer.URL}})
				continue
			}
			common[index].URLs = append(common[index].URLs, peer.URL)
			if isOriginal(move, common[index].RefMove) {
				common[index].RefMove = move
			}
		}
	}
	var merged []RefMove
	for len(common)+len(others) > 0 {
		next := &common
		if len(common) == 0 || (len(others) > 0 && others[0].Time < common[0].Time) {
			next = &others
		}
		merged, *next = append(merged, (*next)[0]), (*next)[1:]
	}
	slices.Reverse(merged)
	return merged, nil
}

// isOriginal reports whether move, rather than the same move on the other server, was the push itself.
func isOriginal(move, other remote.RefMove) bool {
	isCopy, isOtherCopy := remote.IsCopyAuthor(move.Author), remote.IsCopyAuthor(other.Author)
	if isCopy != isOtherCopy {
		return isOtherCopy
	}
	return move.Time < other.Time
}

// ReadTimelines returns what each usable server shows about the branch with the full name. With
// measuresClock it also reads the clocks of the servers that it may write to. It skips a server that has lost
// data, and succeeds if one server can be read; see CheckReadComplete.
func (s *Session) ReadTimelines(ctx context.Context, name string, measuresClock bool) ([]timeline.Record, error) {
	if err := s.load(ctx, lengthlog.Selection{Refs: []string{name}}); err != nil {
		return nil, err
	}
	records := make([]timeline.Record, len(s.members))
	s.runAll(ctx, func(ctx context.Context, m *member) (err error) {
		records[slices.Index(s.members, m)], err = m.ReadTimeline(ctx, name, measuresClock)
		return err
	})
	var usable []timeline.Record
	for _, m := range s.listUsable() {
		usable = append(usable, records[slices.Index(s.members, m)])
	}
	if len(usable) == 0 {
		return nil, s.getFailure(ctx)
	}
	return usable, nil
}

// FindCandidates is timeline.FindCandidates, with a history that it reads into memory as far as necessary.
func (s *Session) FindCandidates(
	ctx context.Context, records []timeline.Record, date timeline.Interval,
) (candidates timeline.Candidates, err error) {
	history := s.local.Graph.Fork(s.NewDownloader(newOverlay(s.local.Store)))
	candidates = timeline.FindCandidates(records, date, func(ancestor, descendant object.Hash) bool {
		isAncestor, queryErr := history.IsAncestor(ctx, ancestor, descendant)
		err = cmp.Or(err, queryErr)
		return isAncestor
	})
	return candidates, err
}

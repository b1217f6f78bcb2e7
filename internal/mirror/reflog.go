package mirror

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// RefMove is a change of a ref, with the servers on which the ref has had the new head.
type RefMove struct {
	remote.RefMove
	URLs []string
}

// ListRefMoves returns the moves of the selected refs, newest first. The moves of one server keep their
// order, and the authors' clocks interleave those that only one server has. It warns if it did without
// a server.
func (s *Session) ListRefMoves(ctx context.Context, patterns Patterns) ([]RefMove, error) {
	s.clearErrors()
	lists := make([][]remote.RefMove, len(s.members))
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		moves, err := m.ListRefMoves(ctx, patterns.Matches)
		if err == nil {
			lists[slices.Index(s.members, m)] = moves
		}
		return err
	})
	if len(s.listUsable()) == 0 {
		return nil, s.getFailure(ctx)
	}
	s.warnOfFailures()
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
			if index, found := indexes[move.Head]; !found {
				others = append(others, RefMove{move, []string{peer.URL}})
			} else if common[index].URLs = append(common[index].URLs, peer.URL); move.Time < common[index].Time {
				common[index].RefMove = move // the later move was a repair's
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

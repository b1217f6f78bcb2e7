package fetch

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/timeline"
)

// RefMove is a change of a ref, with the servers on which the ref has had the new head.
type RefMove struct {
	ServerRefMove
	URLs []string
}

// ListRefMoves returns the moves of the selected refs, newest first. The moves of one server keep their
// order, and the authors' clocks interleave those that only one server has. It skips a server that has
// lost data, and succeeds if one server can be read; see CheckReadComplete.
func ListRefMoves(ctx context.Context, session *mirror.Session, patterns Patterns) ([]RefMove, error) {
	if err := session.Load(ctx, lengthlog.Selection{}); err != nil {
		return nil, err
	}
	lists := make([][]ServerRefMove, len(session.Members))
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		moves, err := listServerRefMoves(ctx, m.Server, patterns.NewMatcher())
		if err == nil {
			lists[slices.Index(session.Members, m)] = moves
		}
		return err
	})
	if len(session.ListUsable()) == 0 {
		return nil, session.GetFailure(ctx)
	}
	// The longer record comes first: a restored server has only the repair's move in place of many.
	first := 0
	if last := len(lists) - 1; len(lists[last]) > len(lists[0]) {
		first = last
	}
	var common, others []RefMove
	indexes := map[remote.Head]int{}
	for index, move := range lists[first] {
		indexes[move.Head], common = index, append(common, RefMove{move, []string{session.Members[first].URL}})
	}
	if peer := session.GetPeer(session.Members[first]); peer != nil {
		for _, move := range lists[1-first] {
			index, found := indexes[move.Head]
			if !found {
				others = append(others, RefMove{move, []string{peer.URL}})
				continue
			}
			common[index].URLs = append(common[index].URLs, peer.URL)
			if isOriginal(move, common[index].ServerRefMove) {
				common[index].ServerRefMove = move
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
func isOriginal(move, other ServerRefMove) bool {
	isCopy, isOtherCopy := remote.IsCopyAuthor(move.Author), remote.IsCopyAuthor(other.Author)
	if isCopy != isOtherCopy {
		return isOtherCopy
	}
	return move.Time < other.Time
}

// ReadTimelines returns what each usable server shows about the branch with the full name. With
// measuresClock it also reads the clocks of the servers that it may write to. It skips a server that has lost
// data, and succeeds if one server can be read; see CheckReadComplete.
func ReadTimelines(
	ctx context.Context, session *mirror.Session, name string, measuresClock bool,
) ([]timeline.Record, error) {
	if err := session.Load(ctx, lengthlog.Selection{Refs: []string{name}}); err != nil {
		return nil, err
	}
	records := make([]timeline.Record, len(session.Members))
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		records[slices.Index(session.Members, m)], err = readTimeline(ctx, m.Server, name, measuresClock)
		return err
	})
	var usable []timeline.Record
	for _, m := range session.ListUsable() {
		usable = append(usable, records[slices.Index(session.Members, m)])
	}
	if len(usable) == 0 {
		return nil, session.GetFailure(ctx)
	}
	return usable, nil
}

// FindCandidates is timeline.FindCandidates, with a history that it reads into memory as far as necessary.
func FindCandidates(
	ctx context.Context, session *mirror.Session, records []timeline.Record, date timeline.Interval,
) (candidates timeline.Candidates, err error) {
	history := session.Local.Graph.Fork(NewDownloader(session, NewOverlay(session.Local.Store)))
	candidates = timeline.FindCandidates(records, date, func(ancestor, descendant object.Hash) bool {
		isAncestor, queryErr := history.IsAncestor(ctx, ancestor, descendant)
		err = cmp.Or(err, queryErr)
		return isAncestor
	})
	return candidates, err
}

// ServerRefMove is an accepted change of a ref's head.
type ServerRefMove struct {
	remote.Head
	// Previous is zero if the ref was created.
	Previous object.Hash
	// Author and Time, in Unix seconds, are as the client stated them.
	Author string
	Time   int64
}

// listServerRefMoves returns, oldest first, the moves of the refs that isSelected accepts. It follows Load.
func listServerRefMoves(
	ctx context.Context, server *remote.Server, isSelected func(name string) bool,
) (moves []ServerRefMove, err error) {
	tables := lengthlog.NewTables()
	err = server.ScanRecords(ctx, lengthlog.Position{}, -1, func(record *lengthlog.Record) error {
		count := len(moves)
		for _, update := range record.Updates {
			if previous := tables.Refs[update.Name].Head; previous != update.Head && isSelected(update.Name) {
				moves = append(moves, ServerRefMove{remote.Head{Name: update.Name, Commit: update.Head}, previous, record.Author, record.Time})
			}
		}
		if tables.Apply(record) != lengthlog.Accepted {
			moves = moves[:count]
		}
		return nil
	})
	return moves, err
}

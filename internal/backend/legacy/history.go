package legacy

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/timeline"
)

// ListMoves implements backend.HistoryReader.
func (s *Session) ListMoves(ctx context.Context, patterns backend.Patterns, _ int) (converted []backend.Move, err error) {
	moves, err := fetch.ListRefMoves(ctx, s.Servers, patterns)
	for _, move := range moves {
		converted = append(converted, backend.Move{
			Head: move.Head, Previous: move.Previous, Author: move.Author, Time: time.Unix(move.Time, 0), URLs: move.URLs, FollowsGap: move.FollowsGap,
		})
	}
	return converted, err
}

// ListServerMoves implements backend.HistoryReader.
func (s *Session) ListServerMoves(ctx context.Context, _ backend.IsOldestFunc) (servers []backend.ServerMoves, err error) {
	reflogs, err := fetch.ListMovesByServer(ctx, s.Servers, backend.Patterns{backend.BranchPrefix + "*", backend.TagPrefix + "*"})
	for index, reflog := range reflogs {
		server := backend.ServerMoves{IsUsable: s.Servers.Members[index].GetError() == nil, LossCount: reflog.LossCount}
		for _, move := range reflog.Moves {
			server.Moves = append(server.Moves, backend.OrderedMove{Head: move.Head, Order: move.EntryID, LossCount: move.LossCount})
		}
		servers = append(servers, server)
	}
	return servers, err
}

// FindHeadAtDate implements backend.HistoryReader.
func (s *Session) FindHeadAtDate(ctx context.Context, name string, date backend.Date) (object.Hash, error) {
	records, err := fetch.ReadTimelines(ctx, s.Servers, name, date.IsRelative() && !date.IsNow())
	if err != nil {
		return object.Hash{}, err
	}
	interval := timeline.NewInstant(math.MaxInt64)
	if now := timeline.BoundCurrentTime(records); !date.IsNow() {
		interval = timeline.NewInstant(date.Resolve(time.Unix(now.Earliest, 0)).Unix()).Extend(date.Resolve(time.Unix(now.Latest, 0)).Unix())
	}
	candidates, err := fetch.FindCandidates(ctx, s.Servers, records, interval)
	if err != nil || candidates.IsCertain() {
		return candidates.Heads[0], err
	}
	return object.Hash{}, failure.Errorf(failure.ErrInvalid, "the head of branch %s at %q is ambiguous: %s. It may have been %s; "+
		"choose a commit with `bkv reflog` or `bkv log`",
		strings.TrimPrefix(name, backend.BranchPrefix), date.Text, describeAmbiguity(candidates, interval), formatCandidates(candidates))
}

func describeAmbiguity(candidates timeline.Candidates, date timeline.Interval) string {
	switch {
	case date.Earliest != date.Latest:
		formatTime := func(seconds int64) string { return time.Unix(seconds, 0).Format(time.RFC3339) }
		return fmt.Sprintf("no server's clock confirms this machine's, so that relative date lies between %s and %s",
			formatTime(date.Earliest), formatTime(date.Latest))
	case candidates.IsSplit:
		return "the two servers had diverged on it"
	case candidates.HasGap:
		return "after an outage or a restore, the usable servers have a gap in their record of that time"
	}
	return "the clocks of the machines that pushed around that time contradict each other, or the server's, " +
		"or a push was delayed"
}

func formatCandidates(candidates timeline.Candidates) string {
	const maxListedCount = 8
	var names []string
	for _, head := range candidates.Heads[:min(len(candidates.Heads), maxListedCount)] {
		if head.IsZero() {
			names = append(names, "absent")
		} else {
			names = append(names, fmt.Sprintf("%.12s", head))
		}
	}
	if omittedCount := len(candidates.Heads) - len(names); omittedCount > 0 {
		names = append(names, fmt.Sprintf("one of %d later heads", omittedCount))
	}
	if candidates.HasGap && !slices.Contains(candidates.Heads, candidates.AfterGap) {
		names = append(names, fmt.Sprintf("any commit up to %.12s", candidates.AfterGap))
	} else if candidates.HasGap {
		names = append(names, "a commit that the servers have lost")
	}
	return strings.Join(names, " or ")
}

// Package reflog reads the earlier heads of the refs of a remote from their records.
package reflog

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// Reader implements backend.HistoryReader.
type Reader struct{ session *replica.Session }

var _ backend.HistoryReader = Reader{}

// NewReader returns the Reader of session. It has no state of its own.
func NewReader(session *replica.Session) Reader { return Reader{session} }

// move is a commitlog.Move with what its entries, and those of the other server, add to it.
type move struct {
	commitlog.Move
	name string
	// gapURLs are those of urls that have it only in a gap file, and so may never have had that head.
	urls, gapURLs []string
	// lastEntry is the newest one that has this move, unless it has gapURLs.
	lastEntry replica.Entry
	// previous is the head before it, or zero. followsGap is set if the ref has had other heads between the two.
	previous   object.Hash
	followsGap bool
	// entryEnds has the entries that end with this move. isWitnessed is set if both servers had it, or a later one, before the last loss.
	entryEnds   []entryEnd
	isWitnessed bool
}

// boundByEqualHead narrows the latest time of m by other, which has its head. Unless other is the same push, it may precede the
// clock reading of m, and so does not refute that clock.
func (m *move) boundByEqualHead(other commitlog.Move) {
	if other.EarliestTime == m.EarliestTime && other.ClockLead == m.ClockLead {
		m.BoundTime(other.LatestTime)
	} else if other.LatestTime != 0 {
		m.LatestTime = min(cmp.Or(m.LatestTime, other.LatestTime), other.LatestTime)
	}
}

// readMoves returns the moves of one record from last backwards, up to the first for which isOldest is true. That is called with
// the number of newer moves.
func readMoves(ctx context.Context, m *replica.Member, ref commitlog.RefID, last replica.Entry, isOldest func(int, *move) bool) ([]*move, error) {
	return collectMoves(ctx, m, ref, m.Files.IterateEntries(ctx, ref, last), isOldest)
}

func collectMoves(ctx context.Context, m *replica.Member, ref commitlog.RefID, entries iter.Seq2[replica.Entry, error], isOldest func(int, *move) bool,
) (moves []*move, _ error) {
	var lastEntry replica.Entry
	var oldest commitlog.Move
	// addMove reports whether the result is complete. entryEnds is nil unless an entry ends with stored.
	addMove := func(stored commitlog.Move, gapURLs []string, entryEnds []entryEnd) bool {
		if oldest = stored; len(moves) == 0 || moves[len(moves)-1].Head != stored.Head {
			moves = append(moves, &move{Move: stored, name: lastEntry.Name, urls: []string{m.URL}, gapURLs: gapURLs, lastEntry: lastEntry})
		}
		// A repeat follows the original, whose bounds are at least as narrow.
		current := moves[len(moves)-1]
		current.entryEnds = append(current.entryEnds, entryEnds...)
		current.boundByEqualHead(stored)
		return isOldest(len(moves)-1, current)
	}
	addGap := func(previousSequence int64) (isComplete bool, _ error) {
		gap, err := catchup.ReadGap(ctx, m, ref, previousSequence, oldest)
		slices.Reverse(gap)
		return slices.ContainsFunc(gap, func(stored commitlog.Move) bool { return addMove(stored, []string{m.URL}, nil) }), err
	}
	for entry, err := range entries {
		if lastEntry = entry; err != nil {
			return nil, err
		}
		for _, stored := range slices.Backward(entry.Moves) {
			var entryEnds []entryEnd
			if stored.Head == entry.GetMove().Head {
				entryEnds = []entryEnd{{ref, entry.Epoch, entry.End}}
			}
			if isComplete, err := addGap(stored.Sequence); err != nil || isComplete || addMove(stored, nil, entryEnds) {
				return moves, err
			}
		}
	}
	_, err := addGap(0)
	return moves, err
}

// readRefs returns the selected records, after a check of the servers for losses.
func (r Reader) readRefs(ctx context.Context, patterns backend.Patterns) (replica.Refs, error) {
	refs, err := r.session.ReadRefs(ctx, patterns)
	if err == nil {
		err = cmp.Or(r.session.CheckRebuildFinished(), r.session.CheckHeads(ctx, refs))
	}
	return refs, err
}

// refMoves has the moves of each ref by name, newest first.
type refMoves map[string][]*move

// readAllMoves returns, for each usable member, the moves of refs up to the first of each ref for which isOldest is true.
func (r Reader) readAllMoves(ctx context.Context, refs replica.Refs, isOldest func(int, *move) bool) (map[*replica.Member]refMoves, error) {
	var mutex sync.Mutex
	servers := map[*replica.Member]refMoves{}
	err := r.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
		own := refMoves{}
		err := replica.RunParallel(ctx, replica.Refs{m: refs[m]}.ListNames(), func(ctx context.Context, name string) error {
			moves, err := readMoves(ctx, m, refs[m][name].Ref, refs[m][name].Entry, isOldest)
			mutex.Lock()
			defer mutex.Unlock()
			own[name] = moves
			return err
		})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			servers[m] = own
		}
		return err
	})
	return servers, err
}

// readListedMoves is readAllMoves for patterns. With maxCount, it reads no record further back than the last move of that many refs.
func (r Reader) readListedMoves(ctx context.Context, patterns backend.Patterns, maxCount int) (map[*replica.Member]refMoves, error) {
	refs, err := r.readRefs(ctx, patterns)
	if err != nil {
		return nil, err
	}
	names, minTime := refs.ListNames(), int64(math.MinInt64)
	lastTimes := make([]int64, len(names))
	for index, name := range names {
		for _, records := range refs {
			lastTimes[index] = max(lastTimes[index], getSortTime(records[name].GetMove()))
		}
	}
	if slices.Sort(lastTimes); maxCount > 0 && len(names) >= maxCount {
		minTime = lastTimes[len(names)-maxCount]
	}
	return r.readAllMoves(ctx, refs, func(count int, oldest *move) bool {
		return maxCount > 0 && (count >= maxCount || getSortTime(oldest.Move) < minTime)
	})
}

// ListMoves implements backend.HistoryReader.
func (r Reader) ListMoves(ctx context.Context, patterns backend.Patterns, maxCount int) (listed []backend.Move, _ error) {
	var servers map[*replica.Member]refMoves
	if err := r.session.RunOperation(ctx, func(ctx context.Context) (err error) {
		if servers = nil; maxCount > 0 && maxCount <= maxRecentCount && slices.Equal(patterns, backend.Patterns{"*"}) {
			servers, err = r.readRecentMoves(ctx, maxCount)
		}
		if servers == nil && err == nil {
			servers, err = r.readListedMoves(ctx, patterns, maxCount)
		}
		return err
	}); err != nil {
		return nil, err
	}
	lists, all := map[string][][]*move{}, []*move(nil)
	for _, m := range r.session.ListUsable() {
		for name, moves := range servers[m] {
			lists[name] = append(lists[name], moves)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		all = append(all, mergeMoves(lists[name], r.session.GetSnapshot().Losses)...)
	}
	for _, next := range sortNewestFirst(all) {
		next.urls = slices.DeleteFunc(next.urls, func(url string) bool { return slices.Contains(next.gapURLs, url) })
		slices.SortFunc(next.urls, func(a, b string) int {
			return slices.Index(r.session.Config.URLs, a) - slices.Index(r.session.Config.URLs, b)
		})
		listed = append(listed, backend.Move{
			Head: backend.Head{Name: next.name, Commit: next.Head}, Previous: next.previous, Author: next.Author,
			Time: time.Unix(next.EarliestTime+next.ClockLead, 0), URLs: next.urls, FollowsGap: next.followsGap,
		})
	}
	shown := listed[:min(len(listed), cmp.Or(maxCount, len(listed)))]
	if index := slices.IndexFunc(shown, func(next backend.Move) bool { return next.FollowsGap }); index >= 0 {
		r.session.GetPrimary().Files.Warnf("the reflog may omit pushes, most recently before the move of %s to %.12s", shown[index].Name, shown[index].Commit)
	} else if slices.ContainsFunc(r.session.GetSnapshot().Losses, func(loss commitlog.Loss) bool { return !loss.HadIntactPeer }) {
		r.session.GetPrimary().Files.Warnf("the reflog may omit pushes: after a loss of data, no intact server has supplied the entries")
	}
	return listed, nil
}

// mergeMoves returns the union of the servers' moves of one ref, newest first, with their predecessors.
func mergeMoves(lists [][]*move, losses []commitlog.Loss) (merged []*move) {
	// After an accepted loss, a ref can have one head several times.
	type key struct {
		head      object.Hash
		isHealing bool
	}
	moves := map[key]*move{}
	for _, list := range lists {
		for index, next := range list {
			next.followsGap = next.Sequence > 1 || next.Kind == commitlog.MoveHealing && !isRecoveredName(next.name)
			if index+1 < len(list) {
				before := list[index+1]
				next.previous, next.followsGap = before.Head, !isSuccessor(before.Move, next.Move) ||
					next.Kind != commitlog.MoveUpgrade && hasLossBetween(losses, before.Order, next.Order, interval{0, math.MaxInt64})
			}
			known := moves[key{next.Head, next.Kind == commitlog.MoveHealing}]
			if known == nil || slices.Contains(known.urls, next.urls[0]) {
				moves[key{next.Head, next.Kind == commitlog.MoveHealing}], merged = next, append(merged, next)
				continue
			}
			// The original push is the one without a gap, or else the earlier one.
			isOriginal := cmp.Or(cmp.Compare(next.EarliestTime, known.EarliestTime), cmp.Compare(next.ClockLead, known.ClockLead)) < 0
			if known.followsGap == next.followsGap {
				known.Order = min(known.Order, next.Order)
			} else if isOriginal = known.followsGap; isOriginal {
				known.Order = next.Order
			}
			if known.urls, known.gapURLs = append(known.urls, next.urls...), append(known.gapURLs, next.gapURLs...); isOriginal {
				known.previous, known.followsGap = next.previous, next.followsGap
				known.EarliestTime, known.ClockLead, known.Author = next.EarliestTime, next.ClockLead, next.Author
			}
		}
	}
	slices.SortStableFunc(merged, func(a, b *move) int {
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(b.EarliestTime, a.EarliestTime))
	})
	return merged
}

func isRecoveredName(name string) bool {
	return strings.HasPrefix(name, backend.BranchPrefix+"recovered/")
}

// isSuccessor reports whether a push has moved the ref from before to next, when no server had a later move.
func isSuccessor(before, next commitlog.Move) bool {
	return next.Kind != commitlog.MoveHealing && next.Sequence <= before.Sequence+1 && next.Previous == slice.Abbreviate(before.Head)
}

// hasLossBetween reports whether every server may have lost a push, and returned to service between the moves with startOrder and
// endOrder, and after date.
func hasLossBetween(losses []commitlog.Loss, startOrder, endOrder int64, date interval) bool {
	return slices.ContainsFunc(losses, func(loss commitlog.Loss) bool {
		return !loss.HadIntactPeer && startOrder <= loss.Order && loss.Order < endOrder && loss.StartTime <= date.latest && date.earliest < loss.UnixTime
	})
}

// getSortTime returns the time that Order shows if that is possible. The lower bound may come from a slow clock.
func getSortTime(next commitlog.Move) int64 {
	if next.Kind == commitlog.MoveUpgrade || next.Kind == commitlog.MovePush && next.EarliestTime <= next.Order/1000 && next.Order/1000 <= next.LatestTime {
		return next.Order / 1000
	}
	return next.EarliestTime
}

// sortNewestFirst orders moves by time. The moves of one ref, which are adjacent and newest first, keep their order whatever the clocks show.
func sortNewestFirst(moves []*move) []*move {
	times, orders := make(map[*move]int64, len(moves)), make(map[*move]int64, len(moves))
	for index, next := range moves {
		if times[next], orders[next] = getSortTime(next.Move), next.Order; index > 0 && moves[index-1].name == next.name {
			times[next], orders[next] = min(times[next], times[moves[index-1]]), min(orders[next], orders[moves[index-1]])
		}
	}
	slices.SortStableFunc(moves, func(a, b *move) int {
		return cmp.Or(cmp.Compare(times[b], times[a]), cmp.Compare(orders[b], orders[a]), cmp.Compare(b.name, a.name))
	})
	return moves
}

// ListServerMoves implements backend.HistoryReader.
func (r Reader) ListServerMoves(ctx context.Context, names []string, isOldest backend.IsOldestFunc) ([]backend.ServerMoves, error) {
	var servers map[*replica.Member]refMoves
	if err := r.session.RunOperation(ctx, func(ctx context.Context) error {
		if err := r.session.Refresh(ctx, func(ctx context.Context, m *replica.Member) error { return m.FindUnknownBranches(ctx) }); err != nil {
			return err
		}
		refs, err := r.readRefs(ctx, append(backend.Patterns{"*"}, names...))
		if err != nil {
			return err
		}
		var hasOmitted atomic.Bool
		hasLoss := len(r.session.GetSnapshot().Losses) > 0
		servers, err = r.readAllMoves(ctx, refs, func(_ int, oldest *move) bool {
			isLast := isOldest != nil && isOldest(backend.Head{Name: oldest.name, Commit: oldest.Head}, oldest.Generation, hasLoss)
			hasOmitted.CompareAndSwap(false, isLast)
			return isLast
		})
		if err == nil && hasLoss && !hasOmitted.Load() {
			err = r.markWitnessed(ctx, servers)
		}
		return err
	}); err != nil {
		return nil, err
	}
	results, losses := make([]backend.ServerMoves, len(r.session.Members)), r.session.GetSnapshot().Losses
	for index, m := range r.session.Members {
		var all []*move
		for _, name := range slices.Sorted(maps.Keys(servers[m])) {
			slices.Reverse(servers[m][name])
			// A move that a repair has taken from another ref keeps its own order.
			for moveIndex, next := range servers[m][name][min(1, len(servers[m][name])):] {
				next.Order = max(next.Order, servers[m][name][moveIndex].Order)
			}
			all = append(all, servers[m][name]...)
		}
		slices.SortStableFunc(all, func(a, b *move) int { return cmp.Compare(a.Order, b.Order) })
		if result := &results[index]; servers[m] != nil {
			result.IsUsable, result.LossCount = true, 2*len(losses)
			for moveIndex, next := range all {
				ordered := backend.OrderedMove{Head: backend.Head{Name: next.name, Commit: next.Head}, Order: moveIndex, LossCount: countLosses(losses, next)}
				if moveIndex > 0 && all[moveIndex-1].Order == next.Order {
					ordered.Order = result.Moves[moveIndex-1].Order
				}
				result.Moves = append(result.Moves, ordered)
			}
		}
	}
	return results, nil
}

// countLosses returns backend.OrderedMove.LossCount. A push that only one server is known to have may follow a lost one, however long before the repair it was.
func countLosses(losses []commitlog.Loss, next *move) (count int) {
	for _, loss := range losses {
		// The orders of upgraded moves differ slightly between the servers.
		if isUpgraded := next.Kind == commitlog.MoveUpgrade; (isUpgraded && next.EarliestTime >= loss.UnixTime) || (!isUpgraded && next.Order > loss.Order) {
			count += 2
		}
	}
	if len(losses) > 0 && !next.isWitnessed {
		return max(count, 1)
	}
	return count
}

package catchup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// This file bounds the work between two appends of moves, which are the progress that every client sees.

const (
	// The windows of a Copier with a WindowDuration begin at defaultFirstWindowBytes, and then follow the link. Others have maxWindowBytes.
	defaultFirstWindowBytes, maxWindowBytes = 8 << 20, 1 << 30
	// maxWindowFactor bounds the change from one window to the next, and the first window divided by the smallest.
	maxWindowFactor = 4
	// moveWeight is added to the bytes of each move, since a small slice costs more in requests than in bytes.
	moveWeight = 16 << 10
)

// planRefs plans c.unplanned, or those that it reaches within c.WindowDuration.
func (c *Copier) planRefs(ctx context.Context) error {
	var startedCount atomic.Int64
	start := time.Now()
	return replica.RunShortRequests(ctx, c.source, c.listUnplanned(), func(ctx context.Context, ref commitlog.RefID) error {
		if startedCount.Add(1) > int64(min(replica.MaxParallelCount, c.WindowSize)) && c.WindowDuration > 0 && time.Since(start) > c.WindowDuration {
			return nil
		}
		err := c.planRef(ctx, ref)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.unplanned, ref)
		return err
	})
}

// listUnplanned begins at a random ref if a plan may be partial, so that clients which last for one step do not all plan the same refs.
func (c *Copier) listUnplanned() []commitlog.RefID {
	refs := slices.SortedFunc(maps.Keys(c.unplanned), commitlog.RefID.Compare)
	if c.WindowDuration == 0 || len(refs) <= min(replica.MaxParallelCount, c.WindowSize) {
		return refs
	}
	index := int(c.target.Random.DrawDuration(time.Duration(len(refs))))
	return slices.Concat(refs[index:], refs[:index])
}

func (c *Copier) getFirstWindowBytes() int64 {
	return cmp.Or(c.session.GetSizes().FirstWindow, defaultFirstWindowBytes)
}

// getMaxWeight returns the weight of the next window, in bytes.
func (c *Copier) getMaxWeight() int64 {
	if c.WindowDuration == 0 {
		return maxWindowBytes
	}
	return cmp.Or(c.windowBytes, c.getFirstWindowBytes())
}

// limitWindow reduces the taken moves to the oldest ones that fit in the window, and at least one. It returns links to their slices,
// oldest first, and the weight of the window in bytes. It also sets the readAheadCount of each backlog.
func (c *Copier) limitWindow() (roots []slice.Link, weight int64) {
	type takenMove struct {
		backlog  *backlog
		unixTime int64
	}
	var taken []takenMove
	for _, b := range c.backlogs {
		var unixTime int64 // It ascends within a ref, even if a clock was wrong.
		for _, move := range b.moves[:b.takenCount] {
			if b.exceedsGoal(move) {
				break
			}
			unixTime = max(unixTime, move.EarliestTime)
			taken = append(taken, takenMove{b, unixTime})
		}
		b.takenCount, b.readAheadCount = 0, 0
	}
	slices.SortStableFunc(taken, func(a, b takenMove) int { return cmp.Compare(a.unixTime, b.unixTime) })
	limit := c.getMaxWeight()
	for _, next := range taken {
		b := next.backlog
		if b.readAheadCount == 0 {
			if weight >= limit {
				break
			}
			weight += b.extendRun(limit - weight)
		}
		roots = append(roots, slice.Link{Address: b.moves[b.takenCount].Slice})
		b.takenCount, b.readAheadCount = b.takenCount+1, b.readAheadCount-1
	}
	return roots, weight
}

// exceedsGoal reports whether move follows a goal that b has not reached yet.
func (b *backlog) exceedsGoal(move commitlog.Move) bool {
	return b.moves[0].Sequence <= b.goal && move.Sequence > b.goal
}

// extendRun sets b.readAheadCount to the first untaken move and those that continue its run, up to maxWeight. It returns their weight.
// With thousands of refs, a window in the order of time alone would give nearly each small slice a file and an entry of its own.
func (b *backlog) extendRun(maxWeight int64) (weight int64) {
	first := b.moves[b.takenCount].Slice
	end := first.Offset
	for _, move := range b.moves[b.takenCount:] {
		isAdjacent := move.Slice.Pack == first.Pack && move.Slice.Offset == end && move.Slice.GetEnd()-first.Offset <= maxRunSize
		if b.readAheadCount > 0 && (!isAdjacent || weight >= maxWeight || b.exceedsGoal(move)) {
			break
		}
		b.readAheadCount, end, weight = b.readAheadCount+1, move.Slice.GetEnd(), weight+move.Slice.Length+moveWeight
	}
	return weight
}

// resizeWindow follows a window that has completed moves of the given weight. The next one should take c.WindowDuration.
func (c *Copier) resizeWindow(weight int64, elapsed time.Duration) {
	previous := cmp.Or(c.windowBytes, c.getFirstWindowBytes())
	next := float64(weight) * float64(c.WindowDuration) / float64(max(elapsed, time.Microsecond))
	c.windowBytes = max(int64(min(next, float64(min(previous*maxWindowFactor, maxWindowBytes)))), previous/maxWindowFactor, c.getFirstWindowBytes()/maxWindowFactor, 1)
}

// windowWalk copies the closure of one window. It defers a slice that belongs to a later window: any that remains at a stop, and that of
// a move whose ref has not been planned. A walk would copy the history of such a ref one slice per round trip, and append none of its moves.
type windowWalk struct {
	*Copier
	// ranks has the index of the first root that is known to reach each slice.
	ranks      map[slice.Address]int
	isDeferred map[slice.Address]bool
	hasStopped bool
}

// copyWindow copies roots and what they reach, and reduces the taken moves to those that reach no deferred slice. It returns the weight
// of the moves that it has removed.
func (c *Copier) copyWindow(ctx context.Context, roots []slice.Link) (_ Closure, deferredWeight int64, _ error) {
	w := &windowWalk{Copier: c, ranks: map[slice.Address]int{}, isDeferred: map[slice.Address]bool{}}
	for index, root := range slices.Backward(roots) {
		w.ranks[root.Address] = index
	}
	roots, err := w.copyReadAhead(ctx, roots)
	if err != nil {
		return nil, 0, err
	}
	closure, err := c.walkClosure(ctx, Walk{SelectLinks: w.selectLinks, Visit: w.visit}, roots)
	if err != nil {
		return nil, 0, err
	}
	remaining := map[slice.Address]*slice.Header{}
	for _, b := range c.backlogs {
		for _, move := range b.moves[b.takenCount:] {
			if header := c.copiedHeaders[move.Slice]; header != nil {
				remaining[move.Slice] = header
			}
		}
	}
	maps.DeleteFunc(c.copiedHeaders, func(address slice.Address, _ *slice.Header) bool {
		return !w.isDeferred[closure[address]] && remaining[address] == nil
	})
	for address, cause := range closure {
		if !cause.IsZero() && !w.isDeferred[cause] {
			closure[address] = cmp.Or(c.lostCauses[cause], cause)
			c.lostCauses[address] = closure[address]
		}
	}
	for _, b := range c.backlogs {
		index := slices.IndexFunc(b.moves[:b.takenCount], func(move commitlog.Move) bool { return w.isDeferred[closure[move.Slice]] })
		for ; index >= 0 && b.takenCount > index; b.takenCount-- {
			deferredWeight += b.moves[b.takenCount-1].Slice.Length + moveWeight
		}
	}
	return closure, deferredWeight, nil
}

// copyReadAhead copies roots together with the slices of the moves that continue their runs. It then takes those moves, and adds them to
// roots, up to the first that links to anything but its predecessor. That one may reach moves of other refs that no window has had yet.
func (w *windowWalk) copyReadAhead(ctx context.Context, roots []slice.Link) ([]slice.Link, error) {
	links := slices.Clone(roots)
	for _, b := range w.backlogs {
		for _, move := range b.moves[b.takenCount:][:b.readAheadCount] {
			if _, isRanked := w.ranks[move.Slice]; !isRanked {
				w.ranks[move.Slice], links = len(links), append(links, slice.Link{Address: move.Slice})
			}
		}
	}
	if len(links) == len(roots) {
		return roots, nil
	}
	links, err := w.selectLinks(ctx, links)
	if err == nil {
		addresses := sliceutil.Map(links, func(link slice.Link) slice.Address { return link.Address })
		slices.SortFunc(addresses, CompareLocations)
		_, err = w.visit(ctx, slices.Compact(addresses))
	}
	for _, b := range w.backlogs {
		for _, move := range b.moves[b.takenCount:][:b.readAheadCount] {
			header, previous := w.copiedHeaders[move.Slice], b.moves[b.takenCount-1].Slice
			if header == nil || slices.ContainsFunc(header.Links, func(link slice.Link) bool { return link.Address != previous }) {
				break
			}
			roots, b.takenCount = append(roots, slice.Link{Address: move.Slice}), b.takenCount+1
		}
	}
	return roots, err
}

func (w *windowWalk) selectLinks(ctx context.Context, links []slice.Link) ([]slice.Link, error) {
	links, err := w.selectUnproven(ctx, links)
	for _, link := range links {
		if w.unplanned[commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag}] {
			w.isDeferred[link.Address] = true
		}
	}
	return links, err
}

func (w *windowWalk) visit(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	needed := slices.DeleteFunc(slices.Clone(addresses), func(address slice.Address) bool {
		return w.isDeferred[address] || w.copiedHeaders[address] != nil || !w.lostCauses[address].IsZero()
	})
	var err error
	if !w.hasStopped {
		var copied []*slice.Header
		copied, err = w.copySlices(ctx, needed, w.ranks)
		for index, header := range copied {
			if header != nil {
				w.copiedHeaders[needed[index]] = header // also after an error, so that a step which has yielded loses nothing
			}
		}
		if w.hasStopped = errors.Is(err, ErrStopped) && ctx.Err() == nil; w.hasStopped {
			err = nil
		}
	}
	headers := make([]*slice.Header, len(addresses))
	for index, address := range addresses {
		if headers[index] = w.copiedHeaders[address]; headers[index] == nil {
			w.isDeferred[address] = w.isDeferred[address] || w.hasStopped
			continue
		}
		for _, link := range headers[index].Links {
			if rank, isRanked := w.ranks[link.Address]; !isRanked || w.ranks[address] < rank {
				w.ranks[link.Address] = w.ranks[address]
			}
		}
	}
	return headers, err
}

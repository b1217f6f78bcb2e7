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
	return replica.RunParallel(ctx, c.listUnplanned(), func(ctx context.Context, ref commitlog.RefID) error {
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

// limitWindow reduces the taken moves to the oldest ones that fit in the window, and at least one. It returns links to their slices,
// oldest first, and their weight in bytes.
func (c *Copier) limitWindow() (roots []slice.Link, weight int64) {
	type takenMove struct {
		backlog  *backlog
		unixTime int64
	}
	var taken []takenMove
	for _, b := range c.backlogs {
		var unixTime int64 // It ascends within a ref, even if a clock was wrong.
		for _, move := range b.moves[:b.takenCount] {
			if b.moves[0].Sequence <= b.goal && move.Sequence > b.goal {
				break
			}
			unixTime = max(unixTime, move.EarliestTime)
			taken = append(taken, takenMove{b, unixTime})
		}
		b.takenCount = 0
	}
	slices.SortStableFunc(taken, func(a, b takenMove) int { return cmp.Compare(a.unixTime, b.unixTime) })
	limit := int64(maxWindowBytes)
	if c.WindowDuration > 0 {
		limit = cmp.Or(c.windowBytes, c.getFirstWindowBytes())
	}
	for _, next := range taken {
		if weight >= limit {
			break
		}
		address := next.backlog.moves[next.backlog.takenCount].Slice
		roots, weight = append(roots, slice.Link{Address: address}), weight+address.Length+moveWeight
		next.backlog.takenCount++
	}
	return roots, weight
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
	closure, err := c.walkClosure(ctx, Walk{SelectLinks: w.selectLinks, Visit: w.visit}, roots)
	if err != nil {
		return nil, 0, err
	}
	maps.DeleteFunc(c.copiedHeaders, func(address slice.Address, _ *slice.Header) bool { return !w.isDeferred[closure[address]] })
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

package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// movesPerSecond bounds the moves that a bounded step reads ahead by what a fast link copies. A watcher has memory for fewer.
const movesPerSecond, smallMovesPerSecond = 800.0, 500.0

// backgroundWindowCount is the windows of a step for which nobody waits. The start of a step takes about 25 round trips.
const backgroundWindowCount = 6

// catchUp brings refs on m up to the other member, and settles those that have diverged. It returns the refs that a lost slice blocks.
func (t *task) catchUp(ctx context.Context, m *replica.Member, refs []commitlog.RefID) (blocked []commitlog.RefID, _ error) {
	return t.catchUpAndReport(ctx, m, refs, func(context.Context) {})
}

// catchUpAndReport is catchUp, and calls afterWindow while work remains.
func (t *task) catchUpAndReport(ctx context.Context, m *replica.Member, refs []commitlog.RefID, afterWindow func(context.Context),
) (blocked []commitlog.RefID, _ error) {
	c, err := t.getCopier(ctx, m)
	if err == nil {
		err = copyAbsent(ctx, m, c)
	}
	if err != nil {
		return nil, err
	}
	movedCount, writeProgress := c.MovedRefCount.Load(), newProgressWriter(t.session, m)
	c.AfterWindow = func(ctx context.Context, missedCount int64) {
		if writeProgress(ctx, missedCount); missedCount > 0 {
			afterWindow(ctx)
		}
	}
	if c.WindowDuration = 0; t.duration > 0 {
		c.WindowSize = min(c.WindowSize, max(int(pipeline.SelectBufferSize(movesPerSecond, smallMovesPerSecond)*t.duration.Seconds()), 256))
		windowCount := 2
		if c.WindowDuration = max(t.duration/2, 1); t.mayWait {
			windowCount = backgroundWindowCount
		}
		deadline := time.Now().Add(time.Duration(windowCount) * t.duration / 2)
		c.ShouldStop = func() bool { return time.Now().After(deadline) }
	}
	if err = c.CatchUp(ctx, refs); errors.Is(err, reliable.ErrAbsentOnServer) && !errors.Is(err, catchup.ErrSourceFailed) {
		// Some backup programs omit empty directories.
		if err = m.Files.CheckDirectory(ctx); err == nil {
			err = m.RestoreLayout(ctx)
		}
		if err == nil {
			err = c.CatchUp(ctx, refs)
		}
	}
	if c.ShouldStop, c.AfterWindow = nil, nil; errors.Is(err, catchup.ErrNoCopy) {
		err = catchup.WrapSourceError(m.GetPeer().Files.CheckDirectory(ctx))
	}
	for ; err == nil && len(c.Diverged) > 0; c.Diverged = c.Diverged[1:] {
		if err = t.settleDivergence(ctx, m, c, c.Diverged[0]); errors.Is(err, catchup.ErrNoCopy) {
			c.Blocked[c.Diverged[0]], err = err, nil
		}
	}
	if err == nil && !isStale(m) {
		err = t.reachSubstitutes(ctx, m, false)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.totals[m].MovedRefCount += int(c.MovedRefCount.Load() - movedCount)
	return sortRefs(c.Blocked), err
}

// copyAbsent gives m the losses that the other member lists. The broken moves are each server's own.
func copyAbsent(ctx context.Context, m *replica.Member, c *catchup.Copier) error {
	if getSource(m) == nil {
		return nil
	}
	absent, err := catchup.ReadAbsent(ctx, m.GetPeer())
	if err != nil {
		return catchup.WrapSourceError(err)
	}
	return c.Absent.AppendShared(ctx, m, absent)
}

// settleDivergence gives m a recovered/ branch for each head of ref that would otherwise be on one server only, or on none.
func (t *task) settleDivergence(ctx context.Context, m *replica.Member, c *catchup.Copier, ref commitlog.RefID) error {
	peer := m.GetPeer()
	own, err := m.TakeBase(ctx, ref, false) // That syncs the entry of another healer who has settled the ref.
	if err == nil && isStale(m) && !own.IsSynced() {
		own, err = replica.SyncRecord(ctx, m, ref)
	}
	if err != nil {
		return err
	}
	other, err := peer.ReadRecord(ctx, ref)
	ownMove, otherMove := own.GetMove(), other.GetMove()
	if err != nil || ownMove.Head == otherMove.Head || ownMove.Head.IsZero() || otherMove.Head.IsZero() {
		return catchup.WrapSourceError(err)
	}
	// A stale member yields to one in service. Of two tags the second wins, as the first server's was never final.
	yields, peerYields := isStale(m) && !isStale(peer), isStale(peer) && !isStale(m)
	if ref.IsTag && yields == peerYields {
		yields, peerYields = m.GetIndex() == 0, m.GetIndex() == 1
	}
	// A repair has returned an emptied tag to its commit.
	isReturnedBy := func(move, next commitlog.Move) bool {
		return backend.Head{Name: own.Name, Commit: move.Head}.IsEmptiedTag() && next.Kind == commitlog.MoveHealing && next.Previous == slice.Abbreviate(move.Head)
	}
	if isReturnedBy(ownMove, otherMove) {
		return c.SetHead(ctx, own.Name, ownMove.Head, ref, otherMove)
	} else if isReturnedBy(otherMove, ownMove) {
		return nil
	}
	keep := func(move commitlog.Move) error {
		if c.Absent.HasSlice(move.Slice) {
			return nil
		}
		return c.SetHead(ctx, backend.GetRecoveredName(backend.Head{Name: own.Name, Commit: move.Head}), object.Hash{}, ref, move)
	}
	switch {
	case peerYields:
		return keep(otherMove)
	case yields:
		if isReplaced, err := t.replaceLostHead(ctx, m, c, own); err != nil {
			return err
		} else if isReplaced {
			return t.settleDivergence(ctx, m, c, ref)
		}
		next, err := t.mergeDiverged(ctx, m, c, own, other)
		if err != nil || next.Head == ownMove.Head {
			return err
		} else if err := keep(ownMove); err != nil {
			return err
		}
		return c.SetHead(ctx, own.Name, ownMove.Head, ref, next)
	}
	t.mutex.Lock()
	if !slices.Contains(t.splits, own.Name) {
		t.splits = append(t.splits, own.Name)
	}
	t.mutex.Unlock()
	return errors.Join(keep(ownMove), keep(otherMove))
}

// replaceLostHead reports whether own, a head that only the stale member m has, has lost a slice since prepareStale has checked it. No
// listing shows that. It then replaces the head, so that no merge or recovered/ branch relies on it.
func (t *task) replaceLostHead(ctx context.Context, m *replica.Member, c *catchup.Copier, own replica.Record) (isReplaced bool, _ error) {
	if !isStale(m) || isStale(m.GetPeer()) || c.Absent.HasSlice(own.GetMove().Slice) {
		return false, nil
	}
	broken, err := t.findBroken(ctx, m, []replica.Record{own}, m.GetPeer(), func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		headers, err := catchup.FindWholeSlices(ctx, t.session, m, addresses, func(slice.Address) bool { return true })
		if err != nil {
			return nil, err
		}
		return headers, t.rewriteSlices(ctx, m, c, addresses, headers)
	})
	if err != nil || len(broken) == 0 {
		return false, err
	}
	remaining, err := t.replaceBroken(ctx, m, c, broken)
	if err == nil && len(remaining) > 0 {
		err = fmt.Errorf("%s: %w", own.Name, catchup.ErrNoCopy)
	}
	return !broken[0].cause.IsZero(), err
}

// replicateAll brings every ref of each of targets up to the other member, one target after the other. A blocked ref is a problem.
func (t *task) replicateAll(ctx context.Context, targets []*replica.Member) error {
	for _, m := range targets {
		if getSource(m) == nil {
			continue
		}
		if err := t.runOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) error {
			sizes, err := listRecordSizes(ctx, m.GetPeer())
			if err != nil {
				return catchup.WrapSourceError(err)
			} else if t.duration > 0 && isStale(m) {
				return t.continueCatchUp(ctx, m, sortRefs(sizes))
			}
			_, err = t.catchUp(ctx, m, sortRefs(sizes))
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// reportBlocked adds a problem for each ref that m still lacks, and reports whether there is one.
func (t *task) reportBlocked(m *replica.Member) bool {
	c := t.healer.copiers[m]
	if c == nil {
		return false
	}
	for _, ref := range sortRefs(c.Blocked) {
		t.addProblem(m, m.Files.GetRecordPath(ref), object.Hash{}, "cannot copy %v", c.Blocked[ref])
	}
	return len(c.Blocked) > 0
}

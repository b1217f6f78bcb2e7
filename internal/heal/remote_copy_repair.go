package heal

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/replica"
)

// The source of a copy may have the only intact copy of what the destination has lost, and `repair` reads no other remote. So a copy
// runs the healing of its destination itself, with Healer.source as the last resort.

// returnToService heals the stale members of a destination that is related to the source. It returns replica.ErrChanged once all
// are in service.
func (c *remoteCopy) returnToService(ctx context.Context) error {
	members, snapshot := c.listMembers(), c.session.GetSnapshot()
	hasUsable := len(c.session.ListUsable()) > 0
	unsyncedIndex := slices.IndexFunc(members, (*replica.Member).HasSyncFailure)
	if isRelated, _ := snapshot.CompareLineage(c.source.GetSnapshot()); !isRelated || len(members) < len(snapshot.Members) ||
		c.session.IsEveryServerUsable() || (hasUsable && unsyncedIndex >= 0) {
		return nil
	}
	if hasUsable {
		c.request.Mode = backend.RepairQuick
	}
	heal := func() error {
		if c.problems = nil; unsyncedIndex >= 0 { // A problem keeps the members out of service.
			c.addProblem(members[unsyncedIndex], "", object.Hash{}, "an fsync has failed on the server; remount its disk, and run `bkv repair` on the destination")
		}
		return c.heal(ctx, members)
	}
	err := heal()
	// A lost head that a clone has seen keeps every member out of service, until the source has supplied it.
	if err == nil && len(c.session.ListUsable()) == 0 {
		if err = c.copyToStaleMember(ctx, members[0]); err == nil {
			err = heal()
		}
	}
	if err == nil && c.session.IsEveryServerUsable() {
		return replica.ErrChanged
	} else if hasUsable && !isFatal(ctx, err) && c.reader.cause.Load() == nil {
		return nil // The member in service still gets the copy.
	}
	return err
}

// copyToStaleMember gives m every ref of the source. No `remote gc` runs while m is stale, and its return records a loss after those moves.
func (c *remoteCopy) copyToStaleMember(ctx context.Context, m *replica.Member) error {
	if err := c.listChangedRefs(ctx, &[2]replica.Cursors{}); err != nil {
		return err
	}
	c.isReturning = true
	defer func() { c.isReturning = false }()
	var sourceErr error
	err := c.runOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) error {
		copier, err := c.getCopier(ctx, m)
		if err == nil {
			copier.ReserveSpace, err = c.newSpaceCheck(ctx, m)
		}
		if err == nil {
			sourceErr, err = c.copyFromSource(ctx, m)
			copier.Absent = nil // The copy has appended to that list.
		}
		return err
	})
	return cmp.Or(sourceErr, err)
}

// restoreLostData follows the copy of the refs to a destination in service. Equal heads hide what that has lost behind them: corrupt or
// missing slices, and the objects whose loss it has accepted.
func (c *remoteCopy) restoreLostData(ctx context.Context) error {
	members := c.session.ListUsable()
	// Only a loss makes the operator copy back, and only a hash finds all of it. A run that replaces nothing ends with a scrub instead.
	var needsHash atomic.Bool
	if c.mode.replaces() {
		if err := c.runOn(ctx, members, func(ctx context.Context, m *replica.Member) error {
			progress, err := ReadProgress(ctx, m, false)
			needsHash.CompareAndSwap(false, progress.MissingCommitCount > 0 || c.source.GetSnapshot().IsCopyOf(c.session.GetSnapshot().Repository))
			return err
		}); err != nil {
			return err
		}
	}
	// A pack may have vanished since an earlier run, and the source is about to be given up.
	if snapshot := c.session.GetSnapshot(); snapshot.IsUnfinishedRebuild() && (c.mode == modeBeforeMove || c.mode == modeReplace && snapshot.HasCompleteCopy()) {
		if err := c.runOn(ctx, members, func(ctx context.Context, m *replica.Member) error {
			sizes, err := listRecordSizes(ctx, m)
			if err != nil {
				return err
			}
			isShort, err := c.hasShortInventory(ctx, m, sizes)
			needsHash.CompareAndSwap(false, isShort)
			return err
		}); err != nil {
			return err
		}
	}
	if needsHash.Load() {
		c.request.Mode = backend.RepairFull
		if err := c.heal(ctx, members); err != nil || len(c.problems) > 0 {
			return err
		}
	}
	moveCount := c.salvageMoveCount
	err := c.runOn(ctx, members[:1], c.restoreAcceptedLosses)
	if err == nil && c.salvageMoveCount > moveCount {
		c.totals[members[0]].MovedRefCount += c.salvageMoveCount - moveCount
		if err = c.replicateAll(ctx, members[1:]); err == nil {
			err = raiseCollectionCount(ctx, c.session) // Each clone then looks for the restored objects.
		}
	}
	return err
}

// restoreAcceptedLosses runs a salvage of m if the source has an object whose loss m has accepted, or if a copied head names a slice that m
// lists as replaced.
func (c *remoteCopy) restoreAcceptedLosses(ctx context.Context, m *replica.Member) error {
	copier, err := c.getCopier(ctx, m)
	if err == nil {
		copier.Absent, err = catchup.ReadAbsent(ctx, m) // The copy has appended to that list.
	}
	if err != nil {
		return err
	}
	var broken []brokenRef
	for _, ref := range c.refs {
		if record := m.GetCachedRecord(ref); record.Name != "" && copier.Absent.HasSlice(record.GetMove().Slice) && c.failures[ref] == nil {
			broken = append(broken, brokenRef{Record: record, cause: record.GetMove().Slice})
		}
	}
	if len(broken) == 0 {
		if canRestore, err := c.canRestoreAny(ctx, m, copier.Absent.ListEntries()); err != nil || !canRestore {
			return err
		}
	}
	_, err = c.runSalvage(ctx, m, broken, nil)
	return err
}

// canRestoreAny reports whether the source has one of the objects of entries, and m does not.
func (c *remoteCopy) canRestoreAny(ctx context.Context, m *replica.Member, entries []loss.Entry) (bool, error) {
	// A routine run must not search for each loss that it has copied. A restoration on the source comes with a move.
	if len(entries) > 0 && !c.mode.replaces() {
		absent, err := catchup.ReadAbsent(ctx, c.source.GetPrimary())
		if err != nil {
			return false, c.reader.storeFailure(err)
		}
		entries = slices.DeleteFunc(entries, func(entry loss.Entry) bool { return absent.HasValue(entry.Object) })
	}
	entries, err := c.selectLackingEntries(ctx, m, slices.DeleteFunc(entries, func(entry loss.Entry) bool { return entry.Object.IsZero() }))
	if err != nil {
		return false, err
	}
	var isFound atomic.Bool // An error would cancel the other reads, and c.reader would report that as a failure of the source.
	err = replica.RunParallel(ctx, entries, func(ctx context.Context, entry loss.Entry) error {
		if isFound.Load() {
			return nil
		}
		_, _, err := c.reader.readObject(ctx, entry.Object)
		if isFound.CompareAndSwap(false, err == nil); failure.IsUnavailable(err) {
			return nil
		}
		return err
	})
	return isFound.Load() && err == nil, err
}

// selectLackingEntries returns those of entries whose object, or else whose discarded commit, the moves on m do not reach.
func (c *remoteCopy) selectLackingEntries(ctx context.Context, m *replica.Member, entries []loss.Entry) ([]loss.Entry, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	cache := objectcache.NewOverlay(nil)
	defer cache.Close()
	downloader, err := newHeadDownloader(ctx, c.session, cache, m)
	if err != nil {
		return nil, err
	}
	var isFound sync.Map
	err = replica.RunParallel(ctx, entries, func(ctx context.Context, entry loss.Entry) error {
		hash := cmp.Or(entry.Object, entry.Commit)
		_, _, err := downloader.Read(ctx, hash)
		if isFound.Store(hash, err == nil); failure.IsUnavailable(err) {
			return nil
		}
		return err
	})
	return slices.DeleteFunc(entries, func(entry loss.Entry) bool {
		found, _ := isFound.Load(cmp.Or(entry.Object, entry.Commit))
		return found == true
	}), err
}

// extendReturnedMoves raises to now the latest time of the moves that the destination may have lost: those before a restore, and those
// with the last head, since no other entry may follow. The destination then refuses the dates at which its readers got an older head.
func (c *remoteCopy) extendReturnedMoves(moves []commitlog.Move) {
	_, now := c.session.GetTimeBounds()
	losses, isLost := c.source.GetSnapshot().Losses, true
	for index, move := range slices.Backward(moves) {
		if index+1 < len(moves) {
			next := moves[index+1]
			isLost = isLost && move.Head == next.Head || slices.ContainsFunc(losses, func(lost commitlog.Loss) bool {
				return !lost.HadIntactPeer && lost.StartTime == 0 && move.Order <= lost.Order && lost.Order < next.Order
			})
		}
		if isLost && move.LatestTime != 0 {
			moves[index].LatestTime = max(move.LatestTime, now)
		}
	}
}

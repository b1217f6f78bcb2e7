package heal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// This file has what a copy requires of the snapshots of both remotes, and what it records in that of the destination.

// checkDirection refuses a source and a destination that c.mode cannot be meant for.
func (c *remoteCopy) checkDirection(ctx context.Context) error {
	source, destination := c.source.GetSnapshot(), c.session.GetSnapshot()
	_, isSourceCopy := source.GetCopyTime()
	_, isDestinationCopy := destination.GetCopyTime()
	switch {
	case source.Repository == destination.Repository:
		return failure.Errorf(failure.ErrInvalid, "the source and the destination are the same remote; create the destination with `bkv remote init`")
	case c.mode == modeBeforeMove && isSourceCopy:
		return failure.Errorf(failure.ErrInvalid, "the source is a copy, and is never retired; check both arguments, and use --replace to rebuild from it")
	case c.mode == modeBeforeMove && source.Replaces(destination.Repository):
		return failure.Errorf(failure.ErrInvalid, "the source has replaced the destination; check both arguments, or create the destination with `bkv remote init`")
	case c.mode == modeReplace && isSourceCopy && !source.HasCompleteCopy() && !c.isDestinationInUse() && !c.source.Config.AllowPartial:
		return failure.Errorf(failure.ErrInvalid, "the source is a copy of which each run has failed, or has met diverged servers, so it may lack refs; "+
			"complete it first, or add --allow-partial to rebuild from what it has")
	case c.mode == modeCopy && !isDestinationCopy && (source.IsCopyOf(destination.Repository) || destination.Replaces(source.Repository)):
		if isSourceCopy {
			return errDestinationInUse
		}
		return c.checkUnusedSuccessor(ctx)
	case c.mode == modeCopy && !destination.HasCompleteCopy(): // The run would count as a complete one.
		return c.source.CheckRebuildFinished()
	}
	return nil
}

var errDestinationInUse = failure.Errorf(failure.ErrInvalid, "the destination is in use, and the source is its copy or its predecessor; "+
	"check both arguments, and add --replace to return what the destination has lost, or create another destination with `bkv remote init`")

// checkUnusedSuccessor returns errDestinationInUse if any server of the destination has a head that the source lacks, or cannot show
// that. The recovered/ branches of an earlier copy do not count.
func (c *remoteCopy) checkUnusedSuccessor(ctx context.Context) error {
	var heads [2][]backend.Head
	if err := c.runOn(ctx, c.session.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		records, err := listRecords(ctx, m)
		heads[m.GetIndex()] = slices.DeleteFunc(listRecordHeads(records), func(head backend.Head) bool {
			_, isRecovered := backend.GetOriginalBranch(strings.TrimPrefix(head.Name, backend.BranchPrefix), head.Commit)
			return isRecovered
		})
		return err
	}); err != nil {
		return err
	} else if !c.session.IsEveryServerUsable() {
		return errDestinationInUse
	}
	var isFound sync.Map
	distinct := sliceutil.RemoveDuplicates(slices.Concat(heads[0], heads[1]))
	err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		return replica.RunParallel(ctx, distinct, func(ctx context.Context, head backend.Head) error {
			found, err := containsCommit(ctx, c.source, m, commitlog.GetRefID(head.Name), head, 0)
			if found {
				isFound.Store(head, true)
			}
			return err
		})
	})
	for _, head := range distinct {
		if _, found := isFound.Load(head); !found {
			return cmp.Or(err, errDestinationInUse)
		}
	}
	return err
}

// listRecordHeads returns the heads of those records whose ref exists.
func listRecordHeads(records []replica.Record) (heads []backend.Head) {
	for _, record := range records {
		if move := record.GetMove(); move.Kind != commitlog.MoveRemoval {
			heads = append(heads, backend.Head{Name: record.Name, Commit: move.Head})
		}
	}
	return heads
}

// isDestinationInUse reports whether a replacement goes to a remote that labs may be using. Its own mark of a copy does not show that,
// since each attempt sets one.
func (c *remoteCopy) isDestinationInUse() bool {
	destination := c.session.GetSnapshot()
	return c.mode != modeCopy && (c.source.GetSnapshot().IsCopyOf(destination.Repository) || len(destination.SelectReplacementSettings()) > 0)
}

// isReturnOfLostData reports whether the source is a copy, and the destination a remote in use.
func (c *remoteCopy) isReturnOfLostData() bool {
	_, isSourceCopy := c.source.GetSnapshot().GetCopyTime()
	return isSourceCopy && c.isDestinationInUse()
}

// checkLineage refuses a destination that is neither new nor related to the source. The mark of a copy is permanent, and a
// replacement would make the clones of each marked repository accept the destination.
func (c *remoteCopy) checkLineage(ctx context.Context) error {
	isRelated, isUsed := c.session.GetSnapshot().CompareLineage(c.source.GetSnapshot())
	if isRelated {
		return nil
	}
	err := c.session.RunFirst(ctx, func(ctx context.Context, m *replica.Member) error {
		sizes, err := listRecordSizes(ctx, m)
		isUsed = isUsed || len(sizes) > 0
		return cmp.Or(err, m.CheckSnapshot(ctx)) // A concurrent copy may have written both the mark and those records.
	})
	if err == nil && isUsed {
		return failure.Errorf(failure.ErrInvalid, "the destination holds another repository than the source; check both, or create the destination with `bkv remote init`")
	}
	return err
}

// isRepeatedReplacement reports whether the destination has replaced the source, and has every head of c.refs. Labs may be using it,
// so it then gets neither the mark of a copy nor another loss.
func (c *remoteCopy) isRepeatedReplacement(ctx context.Context) (bool, error) {
	destination := c.session.GetSnapshot()
	if _, isCopy := destination.GetCopyTime(); isCopy || !destination.Replaces(c.source.GetSnapshot().Repository) {
		return false, nil
	}
	var heads [2][]backend.Head
	if err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		records, err := readRecords(ctx, m, c.refs)
		heads[m.GetIndex()] = listRecordHeads(records)
		return err
	}); err != nil {
		return false, err
	}
	lost, err := c.selectLost(ctx, c.session.ListUsable(), sliceutil.RemoveDuplicates(slices.Concat(heads[0], heads[1])))
	return len(lost) == 0, err
}

// readStartTime returns a time that has passed. The destination may be a disk of this machine, and then has no clock of its own. The
// source gets no write, so only the times of its files show its clock.
func (c *remoteCopy) readStartTime(ctx context.Context) (int64, error) {
	var fileTimes [2]int64
	err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		for _, directory := range []string{replica.FeedDirectory, replica.BucketDirectory} {
			entries, err := m.Client.List(ctx, m.Files.GetPath(directory))
			if failure.Ignore(err, fs.ErrNotExist) != nil {
				return err
			}
			for _, entry := range entries {
				fileTimes[m.GetIndex()] = max(fileTimes[m.GetIndex()], entry.ModTime.Unix())
			}
		}
		return nil
	})
	earliest, _ := c.session.GetTimeBounds()
	return min(earliest, max(fileTimes[0], fileTimes[1])), err
}

// isComplete reports whether the attempt has copied every move of the source to the ref that has it there.
func (c *remoteCopy) isComplete() bool {
	return c.source.IsEveryServerCompared() && len(c.failures)+len(c.sourceSplits) == 0
}

// findDiscardedMoves sets c.discardedMoves. A copy skips a move to an ancestor of its head, so its record does not show that
// `repair --accept-loss` has moved a branch of the source back.
func (c *remoteCopy) findDiscardedMoves(ctx context.Context) error {
	if source := c.source.GetSnapshot(); len(c.refs) == 0 || c.isDestinationInUse() || source.CollectionCount+int64(len(source.Losses)) == 0 {
		return nil
	}
	var discarded [2][]loss.Entry
	if err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		absent, err := catchup.ReadAbsent(ctx, m)
		if err != nil {
			return err
		}
		discarded[m.GetIndex()] = slices.DeleteFunc(absent.ListEntries(), func(entry loss.Entry) bool {
			_, isChanged := slices.BinarySearchFunc(c.refs, commitlog.GetRefID(entry.Ref), commitlog.RefID.Compare)
			return !isChanged || !strings.HasPrefix(entry.Ref, backend.BranchPrefix)
		})
		return nil
	}); err != nil {
		return err
	}
	entries := slices.Concat(discarded[0], discarded[1])
	refs := sliceutil.RemoveDuplicates(sliceutil.Map(entries, func(entry loss.Entry) commitlog.RefID { return commitlog.GetRefID(entry.Ref) }))
	slices.SortFunc(refs, commitlog.RefID.Compare)
	var kept []replica.Record
	if err := c.session.RunFirst(ctx, func(ctx context.Context, m *replica.Member) (err error) {
		kept, err = readRecords(ctx, m, refs)
		return err
	}); err != nil {
		return err
	}
	var moves [2][]commitlog.Move
	err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		for _, own := range kept {
			move := own.GetMove()
			if !slices.ContainsFunc(entries, func(entry loss.Entry) bool { return entry.Commit == move.Head && entry.Ref == own.Name }) {
				continue
			} else if record, err := m.ReadRecord(ctx, own.Ref); err != nil {
				return err
			} else if move.Sequence < record.GetMove().Sequence {
				moves[m.GetIndex()] = append(moves[m.GetIndex()], move)
			}
		}
		return nil
	})
	c.discardedMoves = slices.Concat(moves[0], moves[1])
	return err
}

// findLostPartialPushes adds to c.discardedMoves the unsaved pushes that the source has lost with one server. It searches only while
// a member of the source is stale, or if one has returned to service since the time of the copy.
func (c *remoteCopy) findLostPartialPushes(ctx context.Context) error {
	copyTime := c.session.GetSnapshot().GetNewestCopyTime()
	hasLoss := !c.source.IsEveryServerUsable() || slices.ContainsFunc(c.source.GetSnapshot().Losses, func(lost commitlog.Loss) bool {
		return lost.HadIntactPeer && lost.UnixTime >= copyTime
	})
	if !hasLoss || copyTime == 0 || len(c.refs) == 0 || c.isDestinationInUse() || !c.source.IsEveryServerCompared() {
		return nil
	}
	var records []replica.Record
	if err := c.session.RunFirst(ctx, func(ctx context.Context, m *replica.Member) (err error) {
		records, err = listRecords(ctx, m)
		return err
	}); err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(own replica.Record) bool {
		return own.Ref.IsTag || own.IsConfirmed || own.GetMove().Kind != commitlog.MovePush
	})
	var isKept sync.Map
	err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		return replica.RunParallel(ctx, records, func(ctx context.Context, own replica.Record) error {
			record, err := m.ReadRecord(ctx, own.Ref)
			if err != nil || record.Name == "" {
				return err
			}
			// A later push of the same head has a higher order.
			for entry, err := range m.Files.IterateEntries(ctx, own.Ref, record.Entry) {
				if err != nil {
					return err
				}
				for _, move := range slices.Backward(entry.Moves) {
					if move.Order <= own.GetMove().Order {
						if move.Generation >= own.GetMove().Generation {
							isKept.Store(own.Ref, true)
						}
						return nil
					}
				}
			}
			return nil
		})
	})
	for _, own := range records {
		if _, found := isKept.Load(own.Ref); !found && err == nil && c.source.IsEveryServerCompared() {
			c.discardedMoves = append(c.discardedMoves, own.GetMove())
		}
	}
	return err
}

// updateLineage records on the destination that it has every push of the source up to unixTime, and what the source has lost.
func (c *remoteCopy) updateLineage(ctx context.Context, unixTime int64, replaces bool) error {
	current, source := c.session.GetSnapshot(), c.source.GetSnapshot()
	next := current.NewVersion(c.session.GenerateID())
	// A new destination requires exactly the features of its source, so that a rebuild locks no client out. A used one keeps its own too.
	isRelated, _ := current.CompareLineage(source)
	if !isRelated {
		next.RequiredFeatures = nil
	}
	_, isCopy := current.GetCopyTime()
	if c.mode == modeCopy && !isCopy && current.Replaces(source.Repository) { // checkUnusedSuccessor has passed.
		next.UndoReplacement()
	}
	isUnused := !isRelated || current.IsUnfinishedRebuild() || isCopy && !c.isDestinationInUse() && !source.Replaces(current.Repository)
	// The merge of a diverged ref reads the destination, which has all other refs.
	needsMerge := len(c.failures) > 0 && !c.source.HasIgnoredMoveNotice() &&
		!slices.ContainsFunc(sortRefs(c.failures), func(ref commitlog.RefID) bool { return !errors.Is(c.failures[ref], failure.ErrRefused) })
	// A plain copy deletes the setting only at its start. It and a running replacement would otherwise restart each other.
	isOvertaken := c.mode == modeCopy && c.hasUpdatedLineage && current.IsUnfinishedRebuild()
	next.SetUnfinishedRebuild(isOvertaken || c.mode != modeCopy && !replaces && isUnused && !needsMerge)
	c.hasUpdatedLineage = true
	next.RequiredFeatures = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.RequiredFeatures, source.RequiredFeatures))))
	next.MarkAsCopy(source, unixTime)
	next.CollectionCount = max(next.CollectionCount, min(source.CollectionCount+int64(len(source.Losses)), 1)) // A fetch then reads `absent`.
	next.InheritLosses(source, !isRelated, c.isDestinationInUse())
	if len(c.discardedMoves) > 0 { // One loss serves them all, since each is the last of its branch.
		last := slices.MaxFunc(c.discardedMoves, func(a, b commitlog.Move) int { return cmp.Compare(a.Order, b.Order) })
		next.AddLossOfKeptHeads(last.EarliestTime, last.Order)
	}
	if _, now := c.session.GetTimeBounds(); replaces {
		var order int64
		for _, ref := range c.refs {
			order = max(order, c.session.GetPrimary().GetCachedRecord(ref).GetMove().Order)
		}
		next.MarkAsReplacement(now, order, c.mode == modeAfterMove && c.isComplete())
	}
	if maps.Equal(next.Settings, current.Settings) && slices.Equal(next.Losses, current.Losses) && next.CollectionCount == current.CollectionCount &&
		slices.Equal(next.RequiredFeatures, current.RequiredFeatures) {
		return nil
	}
	return c.session.UpdateSnapshot(ctx, func(snapshot *commitlog.Snapshot) error {
		*snapshot = next
		return nil
	})
}

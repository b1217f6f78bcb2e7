package heal

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// A single server has no peer whose listings show what it lacks. Its inventory stands in, so that a lost record does not stop every
// client until the whole store has been hashed.

// isSingleWithLoss reports whether m is the only member, and is stale only for a loss.
func (t *task) isSingleWithLoss(m *replica.Member) bool {
	return len(t.session.GetSnapshot().Members) == 1 && m.GetMembership().StaleReasons == commitlog.StaleLoss
}

// lacksPack reports whether m, the only member, is in service and has a short or missing pack. A quick repair finds that by the listings
// of the other member otherwise.
func (t *task) lacksPack(ctx context.Context, m *replica.Member) (bool, error) {
	if len(t.session.GetSnapshot().Members) > 1 || isStale(m) {
		return false, nil
	}
	sizes, err := listRecordSizes(ctx, m)
	if err != nil {
		return false, err
	}
	return t.hasShortInventory(ctx, m, sizes)
}

// hasShortInventory is hasShortPack for all that the moves on m reach. sizes are those of its records.
func (t *task) hasShortInventory(ctx context.Context, m *replica.Member, sizes map[commitlog.RefID]int64) (bool, error) {
	packs, err := t.readUpdatedInventory(ctx, m, sizes, false)
	if err != nil {
		return true, err
	}
	return t.hasShortPack(ctx, m, packs.groupByDirectory())
}

// mayLackSlice reports whether the single server m must be hashed whole: a head is listed as absent, a pack is short, or one of the
// newest uploads has no intact copy.
func (t *task) mayLackSlice(ctx context.Context, m *replica.Member, c *catchup.Copier, progress *returnProgress) (bool, error) {
	scrub, err := readScrubProgress(ctx, m)
	if err != nil || scrub.hasLosses() {
		return true, err
	}
	sizes, err := listRecordSizes(ctx, m)
	if err != nil {
		return true, err
	}
	records, err := readRecords(ctx, m, sortRefs(sizes))
	if err != nil || slices.ContainsFunc(records, func(record replica.Record) bool { return c.Absent.HasSlice(record.GetMove().Slice) }) {
		return true, err
	}
	if isShort, err := t.hasShortInventory(ctx, m, sizes); err != nil || isShort {
		return true, err
	}
	// The server may have lost more since an interrupted repair has hashed it.
	progress.returnHash = returnHash{HadPacks: progress.HadPacks, NewestOrder: progress.NewestOrder}
	return t.hashNewest(ctx, m, c, progress)
}

// hasShortPack reports whether m lacks the header or the trailer of one of lastSlices, or has no file for an earlier byte of its pack.
// lastSlices are by directory.
func (t *task) hasShortPack(ctx context.Context, m *replica.Member, lastSlices map[string][]slice.Address) (bool, error) {
	var isShort atomic.Bool
	packs := m.Files.GetPacks()
	err := replica.RunParallel(ctx, slices.Sorted(maps.Keys(lastSlices)), func(ctx context.Context, name string) error {
		directory, err := packs.ListDirectory(ctx, name)
		for _, last := range lastSlices[name] {
			listed, expected := directory[last.Pack], packstore.Pack{Files: []packstore.File{{Range: packstore.Range{To: last.GetEnd()}}}}
			if err == nil && len(listed.Files) > 1 {
				listed, err = packs.ExcludeDisplaced(ctx, last.Pack, listed)
			}
			isShort.CompareAndSwap(false, len(expected.ListRangesBeyond(listed)) > 0)
		}
		if err != nil || isShort.Load() {
			return err
		}
		headers, err := catchup.FindWholeSlices(ctx, t.session, m, lastSlices[name], func(slice.Address) bool { return true })
		isShort.CompareAndSwap(false, slices.Contains(headers, nil))
		return err
	})
	return isShort.Load(), err
}

package download

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
)

// maxIndexedTableBytes bounds the object tables that are added to the index at once: about 400,000 entries.
const maxIndexedTableBytes = 16 << 20

const (
	// maxMergeStepCount bounds the index merges of one maintenance step.
	maxMergeStepCount = 4
	// overdueRunCount is the number of index runs for each lookup at which even a slow client merges large ones.
	overdueRunCount = 32
	// defaultIndexDuration is the maintenance.Scope.Duration of MaintainIndex.
	defaultIndexDuration = 10 * time.Second
)

// extendIndex adds the slices committed between from and the durable position at endOffset to index.
// After the first entry with slices, it stops where their tables exceed budget.
func extendIndex(
	ctx context.Context, server *remote.Server, index *objectindex.Index, from objectindex.Cursor, endOffset int64, budget *linkBudget,
) error {
	if from.Offset >= endOffset {
		return nil
	}
	state, err := server.ResolveDurablePrefix(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return err
	}
	var (
		batch      []indexInterval
		tableBytes int64
		hasAdded   bool
	)
	err = server.ScanRecords(ctx, GetCursorPosition(from), endOffset, func(record *lengthlog.Record) error {
		if tableBytes >= maxIndexedTableBytes {
			if err := addIntervals(ctx, server, index, batch); err != nil {
				return err
			}
			batch, tableBytes = nil, 0
		}
		interval := indexInterval{from: from, to: from}
		if state.HasCommitted(record) {
			var addedBytes int64
			for _, slice := range record.Slices {
				addedBytes += slice.TableLength
			}
			if !budget.spendBytes(ctx, addedBytes) && hasAdded {
				return remote.ErrEndOfRange
			}
			interval.committed = record.Slices
			tableBytes += addedBytes
			hasAdded = hasAdded || addedBytes > 0
		}
		if position := record.After.Position; position.Offset <= endOffset {
			interval.to = newCursor(position)
		}
		batch = append(batch, interval)
		from = interval.to
		return nil
	})
	if err != nil {
		return err
	}
	return addIntervals(ctx, server, index, batch)
}

// indexInterval is the part of the length record that one entry occupies, with the slices that it has committed.
type indexInterval struct {
	from, to  objectindex.Cursor
	committed []lengthlog.Slice
}

// addIntervals adds consecutive intervals to index. An interval with an unreadable slice becomes a gap of the
// index, which readers search by its tables, and which a later step fills (I7b).
func addIntervals(
	ctx context.Context, server *remote.Server, index *objectindex.Index, intervals []indexInterval,
) error {
	if len(intervals) == 0 {
		return nil
	}
	from, to := intervals[0].from, intervals[len(intervals)-1].to
	var committed []lengthlog.Slice
	for _, interval := range intervals {
		committed = append(committed, interval.committed...)
	}
	entries, unreadable, err := readAvailableTables(ctx, server, committed)
	if err != nil || to.Offset <= from.Offset {
		return err
	}
	if len(unreadable) == 0 {
		return index.Add(ctx, from, to, entries)
	}
	start := 0
	for end, interval := range intervals {
		if slices.ContainsFunc(interval.committed, func(slice lengthlog.Slice) bool { return unreadable[slice] }) {
			if err := addIntervals(ctx, server, index, intervals[start:end]); err != nil {
				return err
			}
			start = end + 1
		}
	}
	return addIntervals(ctx, server, index, intervals[start:])
}

// MaintainIndex extends and merges the object index: by a bounded step, or all of it if isComplete.
func MaintainIndex(ctx context.Context, server *remote.Server, isComplete bool) error {
	if isComplete {
		return UpdateIndex(ctx, server, 0, nil)
	}
	return UpdateIndex(ctx, server, 0, NewLinkBudget(server, defaultIndexDuration))
}

// UpdateIndex extends the object index if it lacks minGrowth bytes of the length record, and merges it.
// With a nil budget it also verifies the index, and merges it completely.
func UpdateIndex(ctx context.Context, server *remote.Server, minGrowth int64, budget *linkBudget) error {
	index, err := OpenIndex(ctx, server)
	if err != nil {
		return err
	}
	if budget == nil {
		if _, err := index.Verify(ctx); err != nil {
			return err
		}
	}
	if err := fillGaps(ctx, server, index, budget); err != nil {
		return err
	}
	if endOffset := server.GetDurableSummary().Position.Offset; endOffset-index.GetCursor().Offset >= minGrowth {
		if err := extendIndex(ctx, server, index, index.GetCursor(), endOffset, budget); err != nil {
			return err
		}
	}
	if budget == nil {
		return index.MergeAll(ctx)
	}
	for step := 0; step < maxMergeStepCount && index.IsMergeDue(); step++ {
		if !budget.spendBytes(ctx, index.GetMergeSize()) && index.GetStats().MaxRunsPerHash < overdueRunCount {
			break // the merge is left to a client with a faster link
		}
		if err := index.MergeStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// fillGaps indexes again the intervals whose files are missing or corrupt, or whose slices were unreadable.
// With a budget it selects one at random, so that a permanently unreadable slice does not starve the others.
func fillGaps(ctx context.Context, server *remote.Server, index *objectindex.Index, budget *linkBudget) error {
	gaps, err := index.ListGaps(ctx)
	if err != nil {
		return err
	}
	if budget != nil && len(gaps) > 1 {
		gaps = []objectindex.Gap{gaps[server.GenerateUint64()%uint64(len(gaps))]}
	}
	for _, gap := range gaps {
		endOffset := min(gap.EndOffset, server.GetDurableSummary().Position.Offset)
		if err := extendIndex(ctx, server, index, gap.From, endOffset, budget); err != nil {
			return err
		}
	}
	return nil
}

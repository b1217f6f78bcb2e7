package indexer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

const (
	// minRecordBytes and maxRecordBytes bound one read of a record.
	minRecordBytes, maxRecordBytes = 4 << 10, 256 << 10
	// maxEntrySize exceeds the append of any entry.
	maxEntrySize = 32 << 10
)

// moveQueue merges the new entries of some records by the order of their moves. It keeps what it has read ahead, so that it reads each entry
// a constant number of times.
type moveQueue struct {
	member  *replica.Member
	records []*recordCursor
}

type recordCursor struct {
	// BaseOffset precedes entries, and readOffset follows them.
	catalog.ChangedRef
	entries    []recordEntry
	readOffset int64
	// isAtEnd is set if no further entry follows. refillCount is the length of entries at which the next read is due.
	isAtEnd     bool
	refillCount int
	readSize    int64
}

// recordEntry describes an entry by its last move. Only a catch-up writes one with many. A queue holds about ten for each ref.
type recordEntry struct {
	// head is zero for a removal.
	head                 object.Hash
	slice                slice.Address
	sequence, generation int64
	// start is 0 if it is unknown. order never decreases within a record.
	start, order int64
	moveCount    int
}

func newMoveQueue(m *replica.Member, refs []catalog.ChangedRef) *moveQueue {
	return &moveQueue{m, sliceutil.Map(refs, func(ref catalog.ChangedRef) *recordCursor {
		return &recordCursor{ChangedRef: ref, readOffset: ref.BaseOffset}
	})}
}

// listRefs returns the position of q.
func (q *moveQueue) listRefs() []catalog.ChangedRef {
	return sliceutil.Map(q.records, func(c *recordCursor) catalog.ChangedRef { return c.ChangedRef })
}

// takeOldest removes up to about moveLimit moves, and returns their slices and the heads of their entries. They precede the remaining ones in the
// order of all refs, so the parents of their commits are usually indexed already. It reads about readSize bytes of all records together.
func (q *moveQueue) takeOldest(ctx context.Context, moveLimit int, readSize int64) (targets []download.Target, heads []object.Hash, _ error) {
	if err := replica.RunParallel(ctx, q.records, func(ctx context.Context, c *recordCursor) error {
		return q.refill(ctx, c, readSize/int64(len(q.records)))
	}); err != nil {
		return nil, nil, err
	}
	type candidate struct {
		record *recordCursor
		*recordEntry
	}
	var candidates []candidate
	var maxOrder int64 = math.MaxInt64
	for _, c := range q.records {
		if !c.isAtEnd && len(c.entries) > 0 {
			maxOrder = min(maxOrder, c.entries[len(c.entries)-1].order)
		}
	}
	for _, c := range q.records {
		for index := 0; index < len(c.entries) && c.entries[index].order <= maxOrder; index++ {
			candidates = append(candidates, candidate{c, &c.entries[index]})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.order, b.order) })
	count := 0
	for ; count < len(candidates) && moveLimit > 0; count++ {
		moveLimit -= candidates[count].moveCount
	}
	lists := make([][]download.Target, count)
	err := replica.RunParallel(ctx, sliceutil.ListIndexes(lists), func(ctx context.Context, index int) (err error) {
		if next := candidates[index]; next.moveCount > 1 {
			lists[index], err = q.readTargets(ctx, next.record.RefID, next.start)
		}
		return err
	})
	for index, next := range candidates[:count] {
		c := next.record
		if c.entries = c.entries[1:]; next.start > 0 {
			c.BaseOffset = next.start + 1
		}
		if targets = append(targets, lists[index]...); !next.head.IsZero() {
			move := commitlog.Move{Head: next.head, Slice: next.slice, Sequence: next.sequence, Generation: next.generation}
			targets, heads = append(targets, download.NewTarget(c.RefID, move)), append(heads, next.head)
		}
	}
	q.records = slices.DeleteFunc(q.records, func(c *recordCursor) bool { return c.isAtEnd && len(c.entries) == 0 })
	return targets, heads, err
}

// refill reads further entries of c if it has few. Of a ref whose new entries are unknown, it takes only the last head.
func (q *moveQueue) refill(ctx context.Context, c *recordCursor, minSize int64) error {
	if c.isAtEnd || len(c.entries) > c.refillCount {
		return nil
	} else if c.isAtEnd = c.BaseOffset == 0; c.isAtEnd {
		moves, err := catalog.ReadMoves(ctx, q.member, []catalog.ChangedRef{c.ChangedRef})
		// No offset could record that only some of those moves are indexed.
		if index := slices.IndexFunc(moves, func(move catalog.Move) bool { return move.Kind != commitlog.MoveRemoval }); index >= 0 {
			c.appendEntry(0, []commitlog.Move{moves[index].Move})
		}
		return err
	}
	if len(c.entries) == 0 { // This record has limited the last batch.
		c.readSize *= 2
	}
	c.readSize = min(max(c.readSize, minSize, minRecordBytes), maxRecordBytes)
	previousCount := len(c.entries)
	for _, size := range []int64{c.readSize, 2 * maxEntrySize} {
		isCut, err := q.visitEntries(ctx, c.RefID, c.readOffset, size, c.appendEntry)
		if c.isAtEnd = !isCut; err != nil || c.isAtEnd || len(c.entries) > previousCount {
			c.entries, c.refillCount = slices.Clone(c.entries), max((len(c.entries)-previousCount)/3, 1) // The clone frees the spare capacity.
			return err
		}
	}
	if c.readOffset += maxEntrySize; len(c.entries) == 0 {
		c.BaseOffset = c.readOffset
	}
	return nil
}

func (c *recordCursor) appendEntry(start int64, moves []commitlog.Move) {
	last := moves[len(moves)-1]
	entry := recordEntry{start: start, order: last.Order, moveCount: len(moves)}
	if last.Kind != commitlog.MoveRemoval {
		entry.head, entry.slice, entry.sequence, entry.generation = last.Head, last.Slice, last.Sequence, last.Generation
	}
	if len(c.entries) > 0 {
		entry.order = max(entry.order, c.entries[len(c.entries)-1].order)
	}
	c.entries, c.readOffset = append(c.entries, entry), start+1
}

// readTargets returns the slices of the entry at start.
func (q *moveQueue) readTargets(ctx context.Context, ref commitlog.RefID, start int64) (targets []download.Target, _ error) {
	_, err := q.visitEntries(ctx, ref, start, commitlog.LookbehindSize+maxEntrySize, func(entryStart int64, moves []commitlog.Move) {
		for _, move := range moves {
			if entryStart == start && move.Kind != commitlog.MoveRemoval {
				targets = append(targets, download.NewTarget(ref, move))
			}
		}
	})
	return targets, err
}

// visitEntries visits the accepted entries in about size bytes from offset, and reports whether the record may be longer.
func (q *moveQueue) visitEntries(ctx context.Context, ref commitlog.RefID, offset, size int64, visit func(start int64, moves []commitlog.Move)) (isCut bool, _ error) {
	extent, err := q.member.Files.ReadExtent(ctx, q.member.Files.GetRecordPath(ref), max(offset-commitlog.LookbehindSize, 0), size)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	for _, entry := range extent.Decode().Accepted {
		if update, err := commitlog.DecodeUpdate(entry.Payload); err == nil && entry.Start >= offset {
			visit(entry.Start, update.Moves)
		}
	}
	return int64(len(extent.Data)) == size, err
}

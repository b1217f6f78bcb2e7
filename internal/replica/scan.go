package replica

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
)

const maxScanSize = 1 << 20

// readEntries returns the accepted entries that start in [start, end), oldest first.
func (m *Member) readEntries(ctx context.Context, ref commitlog.RefID, start, end int64) (entries []Entry, _ error) {
	offset := max(0, start-commitlog.LookbehindSize)
	// The range is extended until it has the whole append, and the receipt, of an entry that starts at its end.
	for margin := int64(tailReadSize / 2); ; margin *= 8 {
		extent, err := m.ReadExtent(ctx, m.GetRecordPath(ref), offset, end-offset+margin)
		if err != nil {
			return nil, err
		}
		if extent.GetEnd() == end+margin && margin < commitlog.MaxAppendSize && extent.MayCutEntry(end) {
			continue
		}
		if len(extent.Data) == 0 {
			return nil, m.CheckDirectory(ctx)
		}
		contents := extent.Decode()
		for _, raw := range contents.Accepted {
			if raw.Start >= start && raw.Start < end {
				entry, err := decodeEntry(ref, raw, contents.ArrivalTimes[raw.Nonce])
				if err != nil {
					return nil, err
				}
				entries = append(entries, entry)
			}
		}
		return entries, nil
	}
}

// IterateEntries yields last, which is an entry of ref unless it is zero, and then the earlier accepted entries, newest first.
// Its reads grow from 2 KiB to 1 MiB. It yields an error last.
func (m *Member) IterateEntries(ctx context.Context, ref commitlog.RefID, last Entry) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if last.Name == "" || !yield(last, nil) {
			return
		}
		// No entry fits before one that starts in the first window.
		for end, size := last.Start, int64(2<<10); end >= commitlog.WindowSize; end, size = end-size, min(4*size, maxScanSize) {
			entries, err := m.readEntries(ctx, ref, max(0, end-size), end)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range slices.Backward(entries) {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// SearchEntries returns the last entry up to last for which isEarly is true, or zero. isEarly must be true up to some entry, and false
// after it. The search reads 2 KB at each step, and doubles its distance from last until it has passed the result.
func (m *Member) SearchEntries(ctx context.Context, ref commitlog.RefID, last Entry, isEarly func(Entry) bool) (found Entry, _ error) {
	if last.Name == "" || isEarly(last) {
		return last, nil
	}
	// The result is found, or starts in [low, high).
	const probeSize = 1 << 10
	low, high := int64(0), last.Start
	for distance := int64(probeSize); low < high; distance = min(16*distance, math.MaxInt32<<8) {
		start := max(low+(high-low-probeSize)/2, high-distance, low)
		var entries []Entry
		end := start
		for size := int64(probeSize); len(entries) == 0 && end < high; size = min(4*size, maxScanSize) {
			var err error
			if entries, err = m.readEntries(ctx, ref, end, min(high, end+size)); err != nil {
				return Entry{}, err
			}
			end = min(high, end+size)
		}
		switch lateIndex := slices.IndexFunc(entries, func(entry Entry) bool { return !isEarly(entry) }); {
		case lateIndex > 0:
			return entries[lateIndex-1], nil
		case lateIndex == 0 || len(entries) == 0:
			high = start
		default:
			found, low = entries[len(entries)-1], end
		}
	}
	return found, nil
}

// IterateMoves yields the moves of ref up to maxSequence, newest first. A move that an entry repeats is yielded once. It starts at
// the cached record if that has reached maxSequence, and otherwise reads the record. It yields an error last.
func (m *Member) IterateMoves(ctx context.Context, ref commitlog.RefID, maxSequence int64) iter.Seq2[commitlog.Move, error] {
	return func(yield func(commitlog.Move, error) bool) {
		record, err := newRecord(ref, logView{tail: m.newRecordRead(ref).known})
		if err != nil || record.GetMove().Sequence < maxSequence {
			record, err = m.ReadRecord(ctx, ref)
		}
		var last Entry
		if err == nil {
			last, err = m.SearchEntries(ctx, ref, record.Entry, func(entry Entry) bool { return entry.Moves[0].Sequence <= maxSequence })
		}
		if err != nil {
			yield(commitlog.Move{}, err)
			return
		}
		for entry, err := range m.IterateEntries(ctx, ref, last) {
			if err != nil {
				yield(commitlog.Move{}, err)
				return
			}
			for _, move := range slices.Backward(entry.Moves) {
				if move.Sequence <= maxSequence {
					if maxSequence = move.Sequence - 1; !yield(move, nil) {
						return
					}
				}
			}
		}
	}
}

// FindMove returns the accepted move of ref with the given sequence, or zero. It reads that move in this operation, and so is
// evidence under the current snapshot.
func (m *Member) FindMove(ctx context.Context, ref commitlog.RefID, sequence int64) (commitlog.Move, error) {
	record, err := m.ReadRecord(ctx, ref)
	if err != nil {
		return commitlog.Move{}, err
	}
	entry, err := m.SearchEntries(ctx, ref, record.Entry, func(entry Entry) bool { return entry.Moves[0].Sequence <= sequence })
	if index := slices.IndexFunc(entry.Moves, func(move commitlog.Move) bool { return move.Sequence == sequence }); index >= 0 {
		return entry.Moves[index], nil
	}
	return commitlog.Move{}, err
}

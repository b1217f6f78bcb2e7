package replica

import (
	"context"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
)

const (
	// probeSize holds the starts of two ordinary entries.
	probeSize   = 832
	maxScanSize = 1 << 20
)

// typicalPushSize is the bytes that a push adds to a record: a barrier, an entry, a confirmation, and perhaps a receipt.
const typicalPushSize = 464

// maxSkippedMoveCount later moves are read and skipped, instead of a search that takes two or three round trips.
const maxSkippedMoveCount = 32

// readEntries returns the accepted entries that start in [start, end), oldest first.
func (m *ServerFiles) readEntries(ctx context.Context, ref commitlog.RefID, start, end int64) (entries []Entry, _ error) {
	accepted, arrivalTimes, err := m.readAcceptedEntries(ctx, ref, start, end)
	for _, raw := range accepted {
		entry, err := decodeEntry(ref, raw, arrivalTimes[raw.Nonce])
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, err
}

// readAcceptedEntries is readEntries without the decoding of the payloads. It also returns the times of their receipts, by nonce.
func (m *ServerFiles) readAcceptedEntries(ctx context.Context, ref commitlog.RefID, start, end int64) ([]commitlog.Entry, map[codec.ID]int64, error) {
	offset := max(0, start-commitlog.LookbehindSize)
	// The range is extended until it has the whole append, and the receipt, of an entry that starts at its end.
	for margin := int64(512); ; margin *= 8 {
		extent, err := m.ReadExtent(ctx, m.GetRecordPath(ref), offset, end-offset+margin)
		if err != nil {
			return nil, nil, err
		}
		if extent.GetEnd() == end+margin && margin < commitlog.MaxAppendSize && extent.MayCutEntry(end) {
			continue
		}
		if len(extent.Data) == 0 {
			return nil, nil, m.CheckDirectory(ctx)
		}
		contents := extent.Decode()
		return slices.DeleteFunc(contents.Accepted, func(raw commitlog.Entry) bool { return raw.Start < start || raw.Start >= end }), contents.ArrivalTimes, nil
	}
}

// IterateEntries yields last, which is an entry of ref unless it is zero, and then the earlier accepted entries, newest first.
// Its reads grow from 2 KB to 1 MiB. It yields an error last.
func (m *ServerFiles) IterateEntries(ctx context.Context, ref commitlog.RefID, last Entry) iter.Seq2[Entry, error] {
	return m.iterateEntries(ctx, ref, last, 2*probeSize)
}

func (m *ServerFiles) iterateEntries(ctx context.Context, ref commitlog.RefID, last Entry, firstSize int64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if last.Name == "" || !yield(last, nil) {
			return
		}
		// No entry fits before one that starts in the first window.
		for end, size := last.Start, firstSize; end > 0 && last.Start >= commitlog.WindowSize; end, size = end-size, min(4*size, maxScanSize) {
			if end-size < size/2 { // the rest would cost a round trip of its own
				size = max(size, end)
			}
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

// SearchEntries returns the last entry up to last whose key is at most limit, and the entry after that. Either can be zero. The keys
// must ascend. The search interpolates, and reads about 1.5 KB at each step.
func (m *ServerFiles) SearchEntries(ctx context.Context, ref commitlog.RefID, last Entry, getKey func(Entry) int64, limit int64) (found, next Entry, _ error) {
	if last.Name == "" || getKey(last) <= limit {
		return last, next, nil
	}
	// interpolate returns the offset at which the line through two entries has the key limit, or -1.
	interpolate := func(a, b Entry) int64 {
		offset := float64(b.Start) - (float64(getKey(b))-float64(limit))/(float64(getKey(b))-float64(getKey(a)))*float64(b.Start-a.Start)
		if offset >= 0 && offset <= float64(last.Start) {
			return int64(offset)
		}
		return -1
	}
	// The result is found, or starts in [low, high). slowCount counts the recent steps that have not halved that range.
	low, high, next, slowCount := int64(0), last.Start, last, 0
	for size := int64(probeSize); low < high; {
		start, length := (low+high)/2, high-low
		if next.Start == last.Start && found.Name == "" && slowCount < 3 {
			start = high
		} else if found.Name == "" && slowCount < 3 {
			start = interpolate(next, last)
		} else if slowCount < 3 {
			start = interpolate(found, next)
		}
		start = max(low, min(start-size/2, high-size))
		var entries []Entry
		end := start
		for len(entries) == 0 && end < high {
			var err error
			if entries, err = m.readEntries(ctx, ref, end, min(high, end+size)); err != nil {
				return Entry{}, Entry{}, err
			}
			// The void entries of a race come in long runs.
			if end = min(high, end+size); len(entries) == 0 {
				size = min(8*size, maxScanSize)
			} else if len(entries) > 4 {
				size = probeSize
			}
		}
		lateIndex := slices.IndexFunc(entries, func(entry Entry) bool { return getKey(entry) > limit })
		switch {
		case lateIndex > 0:
			return entries[lateIndex-1], entries[lateIndex], nil
		case lateIndex == 0:
			next, high = entries[0], start
		case len(entries) == 0:
			high, slowCount = start, 2
		default:
			found, low = entries[len(entries)-1], end
		}
		if slowCount++; high-low <= length/2 {
			slowCount = max(0, min(slowCount-2, 2))
		}
	}
	return found, next, nil
}

func getFirstSequence(entry Entry) int64 { return entry.Moves[0].Sequence }

// IterateMoves yields the moves of ref up to maxSequence, newest first. A move that an entry repeats is yielded once. It starts at
// the cached record if that has reached maxSequence, and otherwise reads the record. It yields an error last.
func (m *Member) IterateMoves(ctx context.Context, ref commitlog.RefID, maxSequence int64) iter.Seq2[commitlog.Move, error] {
	return m.IterateExpectedMoves(ctx, ref, maxSequence, 0)
}

// IterateExpectedMoves is IterateMoves for a caller that will probably stop after expectedCount moves. One read then has them all.
func (m *Member) IterateExpectedMoves(ctx context.Context, ref commitlog.RefID, maxSequence, expectedCount int64) iter.Seq2[commitlog.Move, error] {
	return func(yield func(commitlog.Move, error) bool) {
		var err error
		record := m.GetCachedRecord(ref)
		if record.GetMove().Sequence < maxSequence {
			record, err = m.ReadRecord(ctx, ref)
		}
		last, count := record.Entry, expectedCount
		if skippedCount := record.GetMove().Sequence - maxSequence; expectedCount > 0 && skippedCount <= maxSkippedMoveCount {
			count += max(skippedCount, 0)
		} else if err == nil {
			last, _, err = m.Files.SearchEntries(ctx, ref, record.Entry, getFirstSequence, maxSequence)
		}
		if err != nil {
			yield(commitlog.Move{}, err)
			return
		}
		firstSize := min(max(min(count, maxScanSize)*typicalPushSize, 2*probeSize), maxScanSize)
		for entry, err := range m.Files.iterateEntries(ctx, ref, last, firstSize) {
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
	entry, _, err := m.Files.SearchEntries(ctx, ref, record.Entry, getFirstSequence, sequence)
	if index := slices.IndexFunc(entry.Moves, func(move commitlog.Move) bool { return move.Sequence == sequence }); index >= 0 {
		return entry.Moves[index], nil
	}
	return commitlog.Move{}, err
}

package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// maxIndexedTableBytes bounds the object tables that are added to the index at once: about 400,000 entries.
const maxIndexedTableBytes = 16 << 20

var errEndOfRange = errors.New("end of the requested range")

// newCursor returns the index cursor for a durable position. Its token is the position's anchor.
func newCursor(position lengthlog.Position) objectindex.Cursor {
	return objectindex.Cursor{Epoch: uint64(position.Epoch), Offset: position.Offset, Token: uint64(binary.BigEndian.Uint32(position.Anchor[:]))}
}

func getPosition(cursor objectindex.Cursor) lengthlog.Position {
	position := lengthlog.Position{Epoch: int64(cursor.Epoch), Offset: cursor.Offset}
	binary.BigEndian.PutUint32(position.Anchor[:], uint32(cursor.Token))
	return position
}

// OpenIndex opens the server's object index. It is safe for concurrent use.
func (s *Server) OpenIndex(ctx context.Context) (*objectindex.Index, error) {
	return objectindex.Open(ctx, immutableReader{s.Client}, objectindex.Directory, s.verifyCursor)
}

func (s *Server) verifyCursor(ctx context.Context, cursor objectindex.Cursor) (bool, error) {
	if cursor.Offset < lengthlog.AnchorSize {
		return cursor.Offset == 0, nil
	}
	return s.readAnchor(ctx, getPosition(cursor))
}

// immutableReader continues an interrupted read of a run, whose name determines its content.
type immutableReader struct{ *reliable.Client }

func (r immutableReader) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if objectindex.IsManifest(path) {
		return r.Client.Read(ctx, path, offset, length)
	}
	return r.ReadImmutable(ctx, path, offset, length)
}

// ScanRecords calls visit for each record after from, in constant memory. The records' damage offsets
// are meaningless, and so are their running hashes unless from is the zero position. It stops after
// endOffset, unless that is negative. It is safe for concurrent use.
func (s *Server) ScanRecords(ctx context.Context, from lengthlog.Position, endOffset int64, visit func(*lengthlog.Record) error) error {
	replay := lengthlog.Replay{Base: lengthlog.Summary{Position: from}}
	visitRecords := func(count int) error {
		for index := range count {
			record := &replay.Records[index]
			if endOffset >= 0 && record.End > endOffset {
				return errEndOfRange
			}
			if err := visit(record); err != nil {
				return err
			}
		}
		replay.Discard(max(count, 0))
		return nil
	}
	// The last record of a window waits for the next, which may hold its second copy.
	err := s.readRecords(ctx, &replay, func(*lengthlog.Replay) error { return visitRecords(len(replay.Records) - 1) })
	if err == nil {
		err = visitRecords(len(replay.Records))
	}
	if errors.Is(err, errEndOfRange) {
		return nil
	}
	return err
}

// listNamedSlices returns, newest first, the slices that the entries after from name, committed or not.
func (s *Server) listNamedSlices(ctx context.Context, from objectindex.Cursor, endOffset int64) ([]lengthlog.Slice, error) {
	var named []lengthlog.Slice
	collect := func(record *lengthlog.Record) error {
		named = append(named, record.Slices...)
		return nil
	}
	err := s.ScanRecords(ctx, getPosition(from), endOffset, collect)
	if errors.Is(err, errAnchorMismatch) {
		err = s.ScanRecords(ctx, lengthlog.Position{}, endOffset, collect)
	}
	slices.Reverse(named)
	return slices.Compact(named), err
}

// extendIndex adds the slices committed between from and the durable position at endOffset to index.
// After the first entry with slices, it stops where their tables exceed budget.
func (s *Server) extendIndex(ctx context.Context, index *objectindex.Index, from objectindex.Cursor, endOffset int64, budget *linkBudget) error {
	if from.Offset >= endOffset {
		return nil
	}
	state, err := s.resolve(ctx, lengthlog.Selection{AllPacks: true}, true)
	if err != nil {
		return err
	}
	var (
		batch      []indexInterval
		tableBytes int64
		hasAdded   bool
	)
	err = s.ScanRecords(ctx, getPosition(from), endOffset, func(record *lengthlog.Record) error {
		if tableBytes >= maxIndexedTableBytes {
			if err := s.addIntervals(ctx, index, batch); err != nil {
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
				return errEndOfRange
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
	return s.addIntervals(ctx, index, batch)
}

// indexInterval is the part of the length record that one entry occupies, with the slices that it has committed.
type indexInterval struct {
	from, to  objectindex.Cursor
	committed []lengthlog.Slice
}

// addIntervals adds consecutive intervals to index. An interval with an unreadable slice becomes a gap of the
// index, which readers search by its tables, and which a later step fills (I7).
func (s *Server) addIntervals(ctx context.Context, index *objectindex.Index, intervals []indexInterval) error {
	if len(intervals) == 0 {
		return nil
	}
	from, to := intervals[0].from, intervals[len(intervals)-1].to
	var committed []lengthlog.Slice
	for _, interval := range intervals {
		committed = append(committed, interval.committed...)
	}
	entries, unreadable, err := s.readAvailableTables(ctx, committed)
	if err != nil || to.Offset <= from.Offset {
		return err
	}
	if len(unreadable) == 0 {
		return index.Add(ctx, from, to, entries)
	}
	start := 0
	for end, interval := range intervals {
		if slices.ContainsFunc(interval.committed, func(slice lengthlog.Slice) bool { return unreadable[slice] }) {
			if err := s.addIntervals(ctx, index, intervals[start:end]); err != nil {
				return err
			}
			start = end + 1
		}
	}
	return s.addIntervals(ctx, index, intervals[start:])
}

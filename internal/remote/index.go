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
		committed  []lengthlog.Slice
		tableBytes int64
		to         = from
		hasAdded   bool
	)
	addStep := func() error {
		entries, err := s.ReadTables(ctx, committed)
		if err == nil && to.Offset > from.Offset {
			err = index.Add(ctx, from, to, entries)
		}
		from, committed, tableBytes = to, nil, 0
		return err
	}
	err = s.ScanRecords(ctx, getPosition(from), endOffset, func(record *lengthlog.Record) error {
		if tableBytes >= maxIndexedTableBytes {
			if err := addStep(); err != nil {
				return err
			}
		}
		if state.HasCommitted(record) {
			var addedBytes int64
			for _, slice := range record.Slices {
				addedBytes += slice.TableLength
			}
			if !budget.spendBytes(ctx, addedBytes) && hasAdded {
				return errEndOfRange
			}
			committed, tableBytes = append(committed, record.Slices...), tableBytes+addedBytes
			hasAdded = hasAdded || addedBytes > 0
		}
		if position := record.After.Position; position.Offset <= endOffset {
			to = newCursor(position)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return addStep()
}

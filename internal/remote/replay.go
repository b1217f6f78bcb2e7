package remote

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// ErrEndOfRange lets the visit function of ScanRecords end the scan without an error.
var ErrEndOfRange = errors.New("end of the requested range")

// replayFromStart discards the checkpoint and replays the whole length record. It returns a *LossError
// unless the record has the view's durable prefix and each of positions.
func (s *Server) replayFromStart(ctx context.Context, positions ...lengthlog.Position) error {
	return s.replayRecord(ctx, s.GetDurableSummary().Position, positions...)
}

// replayRecord is replayFromStart for a given durable prefix. It applies old records to the view's base
// tables and releases them, so its memory does not grow with the record.
func (s *Server) replayRecord(ctx context.Context, durable lengthlog.Position, positions ...lengthlog.Position) error {
	base := checkpointBase{tables: lengthlog.NewTables(), rejected: s.view.base.rejected}
	s.view = view{format: s.view.format, base: base}
	replay := &s.view.replay

	// isLost keeps the last verdict on each position from before the replay discarded its record.
	positions = append(positions, durable)
	isLost := make([]bool, len(positions))
	checkPositions := func() {
		for index, position := range positions {
			if verdict := replay.CheckPosition(position); verdict != lengthlog.BeforeBase {
				isLost[index] = verdict == lengthlog.Mismatched
			}
		}
	}
	err := s.readRecords(ctx, replay, func(*lengthlog.Replay) error {
		checkPositions()
		count := countReleasableRecords(replay)
		for index := range count {
			base.tables.Apply(&replay.Records[index])
		}
		replay.Discard(count)
		return nil
	})
	if err != nil {
		return err
	}
	checkPositions()
	if index := slices.Index(isLost, true); index >= 0 {
		return newPositionError(positions[index])
	}
	return s.restoreDurable(durable)
}

// countReleasableRecords returns the number of leading records that replayRecord may discard: those before the highest
// durable position that an entry states. It excludes the last ReadWindow bytes, against which the positions in later
// entries are checked.
func countReleasableRecords(replay *lengthlog.Replay) int {
	var durableOffset int64
	for _, record := range replay.Records {
		durableOffset = max(durableOffset, min(record.Durable.Offset, record.Start))
	}
	return replay.CountRecordsBefore(min(durableOffset, replay.GetLength()-ReadWindow))
}

// ReadRecordWindow returns the records after from: at least one unless none ends by endOffset, and those
// of about windowSize bytes. It does not change the view. A window with a gap extends to the entry which shows whether that is a
// torn append or a lost entry, since the replay of a later window cannot check positions before its base.
func (s *Server) ReadRecordWindow(ctx context.Context, from lengthlog.Summary, endOffset, windowSize int64,
) ([]lengthlog.Record, error) {
	replay, gaps, count := lengthlog.Replay{Base: from}, gapTracker{endOffset: from.Position.Offset}, 0
	for replay.GetLength() < endOffset {
		// The second copy of the last record may follow, so that record is left to the next window.
		for ; count < len(replay.Records)-1; count++ {
			gaps.addRecord(&replay.Records[count])
		}
		if count > 0 && (!gaps.hasUnconfirmedGap() || replay.Records[count-1].After.DamageOffset != 0) {
			return replay.Records[:count], nil
		}
		data, err := s.ReadLengths(ctx, replay.GetLength(), min(windowSize, endOffset-replay.GetLength()))
		if err != nil {
			return nil, err
		}
		if len(data) == 0 {
			return nil, NewLossError("%q has %d bytes, and had at least %d", LengthsPath, replay.GetLength(), endOffset)
		}
		replay.Feed(data)
	}
	return replay.Records, nil
}

// HasPosition reports whether the record has a prefix that ends like position's. It is safe for concurrent use.
func (s *Server) HasPosition(ctx context.Context, position lengthlog.Position) (bool, error) {
	if position.Offset < lengthlog.AnchorSize {
		return position == lengthlog.Position{}, nil
	}
	return s.readAnchor(ctx, position)
}

// GetDurableSummary returns the state at the end of the durable prefix (I4).
func (s *Server) GetDurableSummary() lengthlog.Summary { return s.view.getDurableSummary() }

// ResolveDurable returns all refs and packs after the durable prefix, which it first extends over the
// records read so far.
func (s *Server) ResolveDurable(ctx context.Context) (lengthlog.Tables, error) {
	if s.view.durableCount < len(s.view.replay.Records) {
		if err := s.ProbeStorage(ctx); err != nil {
			return lengthlog.Tables{}, err
		}
		if err := s.ForceBarrier(ctx); err != nil {
			return lengthlog.Tables{}, err
		}
	}
	state, err := s.ResolveDurablePrefix(ctx, lengthlog.Selection{AllRefs: true, AllPacks: true})
	return state.Tables, err
}

// RefreshAndFind refreshes the view, and reports whether it still has position, which may be provisional.
func (s *Server) RefreshAndFind(ctx context.Context, position lengthlog.Position) (bool, error) {
	err := s.Refresh(ctx)
	position.Epoch = s.GetSummary().Position.Epoch
	replay := &s.view.replay
	// The hash also matches if the last entry has lost its second copy.
	hasLastByte := replay.GetSummaryAfter(replay.CountRecordsBefore(position.Offset)).Position.Offset >= position.Offset
	return hasLastByte && replay.CheckPosition(position) == lengthlog.Matched, err
}

// ScanRecords calls visit for each record after from, in constant memory. The records' corruption offsets
// are meaningless, and so are their running hashes unless from is the zero position. It stops after
// endOffset, unless that is negative. pipelined may hold the reply to the first read. It is safe for concurrent use.
func (s *Server) ScanRecords(
	ctx context.Context, from lengthlog.Position, endOffset int64, visit func(*lengthlog.Record) error, pipelined ...transport.Reply,
) error {
	replay := lengthlog.Replay{Base: lengthlog.Summary{Position: from}}
	visitRecords := func(count int) error {
		for index := range count {
			record := &replay.Records[index]
			if endOffset >= 0 && record.End > endOffset {
				return ErrEndOfRange
			}
			if err := visit(record); err != nil {
				return err
			}
		}
		replay.Discard(max(count, 0))
		return nil
	}
	// The last record of a window waits for the next, which may hold its second copy.
	err := s.readRecords(ctx, &replay, func(*lengthlog.Replay) error { return visitRecords(len(replay.Records) - 1) }, pipelined...)
	if err == nil {
		err = visitRecords(len(replay.Records))
	}
	if errors.Is(err, ErrEndOfRange) {
		return nil
	}
	return err
}

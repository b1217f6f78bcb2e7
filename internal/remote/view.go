package remote

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// ReadWindow is the length of one read of the length record.
const ReadWindow = 1 << 20

var (
	// ErrAnchorMismatch means that the bytes before the start of a read are not those of the position already read.
	ErrAnchorMismatch = errors.New("the length record does not continue the position already read")
	errZeroedReply    = errors.New("two reads of the length record differ")
)

// view is the server's state as this session has read it: a checkpoint and the records after it.
type view struct {
	format Format
	base   checkpointBase
	replay lengthlog.Replay
	// witness is the position in a single server's witness file, or zero.
	witness lengthlog.Position
	// durableCount is the number of records in the durable prefix (I4). Later ones are provisional,
	// and every refresh reads them again.
	durableCount int
	// checkedPosition is the position from ServerState that Load has found in the record.
	checkedPosition lengthlog.Position
	// loadedAt is when Load chose the checkpoint, and zero if something else did.
	loadedAt time.Time
	// pending is set between loadRoot and loadTail, while the view has no records.
	pending *pendingLoad
}

// GetFormat returns the format that Load read.
func (s *Server) GetFormat() Format { return s.view.format }

// GetSummary returns the state at the end of the records read so far.
func (s *Server) GetSummary() lengthlog.Summary { return s.view.replay.GetSummary() }

// getEpoch returns the epoch of the records read so far or, before the tail has been read, that of ServerState.
func (s *Server) getEpoch() int64 {
	if s.view.pending != nil {
		return s.State.Durable.Epoch
	}
	return s.GetSummary().Position.Epoch
}

func (v *view) getDurableSummary() lengthlog.Summary { return v.replay.GetSummaryAfter(v.durableCount) }

// IsDurable reports whether ref, as Resolve returned it, lies in the durable prefix.
func (s *Server) IsDurable(ref lengthlog.Ref) bool {
	return ref.End <= s.view.getDurableSummary().Position.Offset
}

// Refresh reads the records after the durable prefix again. If a request fails, the view stays as it was,
// so that a caller that continues does not take its durable prefix for the server's state.
func (s *Server) Refresh(ctx context.Context) error { return s.readTail(ctx, nil) }

// PollRecords reads and returns the records after the last one in the view. It does not read the provisional records
// again, so the result is only a hint (I4). If the file contradicts the view, it calls Refresh instead.
func (s *Server) PollRecords(ctx context.Context) (added []lengthlog.Record, isRefreshed bool, err error) {
	previousCount := len(s.view.replay.Records)
	err = s.readRecords(ctx, &s.view.replay, keepEntries)
	if errors.Is(err, ErrAnchorMismatch) || (err == nil && s.checkSummary() != nil) {
		return nil, true, s.Refresh(ctx) // a power loss may have removed provisional records
	}
	return s.GetRecords()[previousCount:], false, err
}

// getTailRequest returns the first request of readTail.
func (s *Server) getTailRequest() transport.Request {
	offset := s.view.getDurableSummary().Position.Offset
	return transport.NewReadRequest(LengthsPath, max(offset-lengthlog.AnchorSize, 0), ReadWindow)
}

// readTail completes a pending load, and otherwise is Refresh. pipelined may hold the reply to getTailRequest.
func (s *Server) readTail(ctx context.Context, pipelined []transport.Reply) error {
	if s.view.pending != nil {
		return s.loadTail(ctx, pipelined)
	}
	previous, provisional := s.view, slices.Clone(s.view.replay.Records[s.view.durableCount:])
	s.view.replay.Rewind(s.view.durableCount)
	err := s.checkRecords(ctx, s.readRecords(ctx, &s.view.replay, keepEntries, pipelined...))
	if err != nil && !IsLoss(err) {
		copy(previous.replay.Records[previous.durableCount:], provisional)
		s.view = previous
	}
	return err
}

// advanceDurable extends the durable prefix to the entry with the given nonce, whose append was
// acknowledged before the last read (I4). It reports whether the entry was found.
func (s *Server) advanceDurable(acknowledged lengthlog.ID) (found bool) {
	records := s.view.replay.Records
	for index := len(records) - 1; index >= 0 && !found && !acknowledged.IsZero(); index-- {
		if found = records[index].Nonce == acknowledged; found {
			s.view.durableCount = max(s.view.durableCount, index+1)
		}
	}
	s.State.Durable = lengthlog.SelectLater(s.State.Durable, s.view.getDurableSummary().Position)
	s.State.Witnessed = lengthlog.SelectLater(s.State.Witnessed, s.GetSummary().Quoted)
	s.latestPosition.Store(new(s.State.getLatestPosition()))
	s.publishDurablePosition()
	return found
}

// publishDurablePosition sets s.durablePosition.
func (s *Server) publishDurablePosition() {
	s.durablePosition.Store(new(s.view.getDurableSummary().Position))
}

// A windowFunc is called after each full window of a read, and can end the read with an error.
type windowFunc func(replay *lengthlog.Replay) error

var errLongTail = errors.New("the checkpoint is far behind the length record")

func keepEntries(*lengthlog.Replay) error { return nil }
func stopIfLong(*lengthlog.Replay) error  { return errLongTail }

// readRecords feeds replay from the end of its last record to the end of the file. pipelined may hold the reply
// to the first read.
func (s *Server) readRecords(
	ctx context.Context, replay *lengthlog.Replay, afterWindow windowFunc, pipelined ...transport.Reply,
) error {
	replay.Rewind(len(replay.Records))
	start := replay.GetSummary().Position
	overlap := min(start.Offset, lengthlog.AnchorSize)
	for {
		data, err := s.ReadLengths(ctx, replay.GetLength()-overlap, ReadWindow, pipelined...)
		if err != nil {
			return err
		}
		pipelined = nil
		if overlap > 0 && !start.MatchesAnchor(data) {
			return failure.Errorf(failure.ErrCorrupt, "%w", ErrAnchorMismatch)
		}
		// Any other replay may run beside a load, which replaces the view.
		if replay == &s.view.replay && replay.GetLength() == 0 && isRecordOfPeer(data, s.view.format) {
			return errCopyOfPeer
		}
		replay.Feed(data[overlap:])
		if overlap = 0; len(data) < ReadWindow {
			return nil
		}
		if err := afterWindow(replay); err != nil {
			return err
		}
	}
}

var badSectorSubstitute = lengthlog.NewSubstitute(reliable.SectorSize)

// ReadLengths reads a range of the length record. No entry contains a zero byte, so a reply with
// one is accepted only if a second read gives the same bytes, and entry copies then replace the zeros.
// A bad sector reads as a corrupt entry. pipelined may hold a first reply.
func (s *Server) ReadLengths(ctx context.Context, offset, length int64, pipelined ...transport.Reply) ([]byte, error) {
	if len(pipelined) > 0 && bytes.IndexByte(pipelined[0].Data, 0) < 0 {
		return pipelined[0].Data, nil
	}
	var previous []byte
	for backoff := s.Client.StartBackoff(); ; {
		data, badCount, err := s.Client.ReadWithSubstitute(ctx, LengthsPath, offset, length, badSectorSubstitute)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		if badCount > 0 {
			s.Warnf("the disk cannot read %d sectors of %q, which count as corrupt", badCount, LengthsPath)
		}
		lastZero := bytes.LastIndexByte(data, 0)
		if err != nil || lastZero < 0 {
			return data, err
		}
		if bytes.HasPrefix(previous, data[:lastZero+1]) {
			return data, s.restoreZeroedEntries(ctx, data, offset)
		}
		if previous != nil {
			if err := backoff.Wait(ctx, errZeroedReply); err != nil {
				return nil, err
			}
		}
		previous = data
	}
}

func (s *Server) readAnchor(ctx context.Context, position lengthlog.Position) (bool, error) {
	data, err := s.ReadLengths(ctx, position.Offset-lengthlog.AnchorSize, lengthlog.AnchorSize)
	return position.MatchesAnchor(data), err
}

// ResolvedState is the part of a server's state that a selection names. Other refs and packs may be present
// in its tables, with wrong values.
type ResolvedState struct {
	lengthlog.Tables
	// position is the end of the records that were applied.
	position lengthlog.Position
	// outcomes holds the outcome of each commit record that affects the selection, by index.
	outcomes map[int]lengthlog.Outcome
}

// IsPackSealed reports whether the records that were applied make the lengths of a selected pack final.
func (s ResolvedState) IsPackSealed(id lengthlog.ID) bool { return s.Packs[id].IsSealed(s.position) }

// GetOutcome returns the outcome of the element of Server.GetRecords at index, if that affects the selection.
func (s ResolvedState) GetOutcome(index int) lengthlog.Outcome { return s.outcomes[index] }

// Resolve returns the state after all records read so far, provisional ones included.
func (s *Server) Resolve(ctx context.Context, selection lengthlog.Selection) (ResolvedState, error) {
	return s.resolve(ctx, selection, s.GetRecords)
}

// ResolveDurablePrefix returns the state after the durable prefix (I4).
func (s *Server) ResolveDurablePrefix(ctx context.Context, selection lengthlog.Selection) (ResolvedState, error) {
	return s.resolve(ctx, selection, func() []lengthlog.Record { return s.GetRecords()[:s.view.durableCount] })
}

// resolve returns the state after the result of getRecords, a prefix of GetRecords. It calls getRecords again after
// it has replaced an unusable checkpoint.
func (s *Server) resolve(
	ctx context.Context, selection lengthlog.Selection, getRecords func() []lengthlog.Record,
) (ResolvedState, error) {
	for {
		records := getRecords()
		expanded, indexes := selection.Expand(records)
		err := s.loadBuckets(ctx, &s.view.base, expanded)
		if err == nil {
			state := ResolvedState{Tables: s.view.base.cloneTables(), outcomes: map[int]lengthlog.Outcome{}}
			state.position = s.view.replay.GetSummaryAfter(len(records)).Position
			for _, index := range indexes {
				state.outcomes[index] = state.Apply(&records[index])
			}
			return state, nil
		}
		if !errors.Is(err, errUnusableCheckpoint) {
			return ResolvedState{}, err
		}
		if err := s.checkRecords(ctx, s.replaceCheckpoint(ctx, true)); err != nil {
			return ResolvedState{}, err
		}
	}
}

// GetRecords returns the records after the checkpoint, provisional ones included. The result is read-only, and valid
// until the next read of the length record.
func (s *Server) GetRecords() []lengthlog.Record { return slices.Clip(s.view.replay.Records) }

// GetProvisionalRecords returns the part of GetRecords that follows the durable prefix.
func (s *Server) GetProvisionalRecords() []lengthlog.Record {
	return s.GetRecords()[s.view.durableCount:]
}

// CountRecordsBefore returns the number of GetRecords that end at or before offset.
func (s *Server) CountRecordsBefore(offset int64) int {
	return s.view.replay.CountRecordsBefore(offset)
}

// GetBaseOffset returns the offset in the length record at which GetRecords begins.
func (s *Server) GetBaseOffset() int64 { return s.view.replay.Base.Position.Offset }

// IsLoadPending reports whether BeginLoad has run, and the tail has not been read since.
func (s *Server) IsLoadPending() bool { return s.view.pending != nil }

// GetTailLength returns the number of bytes of the length record after the loaded checkpoint.
func (s *Server) GetTailLength() int64 {
	return s.GetSummary().Position.Offset - s.view.base.getSummary().Position.Offset
}

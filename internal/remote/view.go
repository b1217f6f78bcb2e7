package remote

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// readWindow is the length of one read of the length record.
const readWindow = 1 << 20

var (
	errAnchorMismatch = errors.New("the length record does not continue the position already read")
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
	// checkedPosition is the position from Memory that Load has found in the record.
	checkedPosition lengthlog.Position
	// loadedAt is when Load chose the checkpoint, and zero if something else did.
	loadedAt time.Time
}

// GetFormat returns the format that Load read.
func (s *Server) GetFormat() Format { return s.view.format }

// GetSummary returns the state at the end of the records read so far.
func (s *Server) GetSummary() lengthlog.Summary { return s.view.replay.GetSummary() }

func (v *view) getDurableSummary() lengthlog.Summary { return v.replay.GetSummaryAfter(v.durableCount) }

// IsDurable reports whether ref, as Resolve returned it, lies in the durable prefix.
func (s *Server) IsDurable(ref lengthlog.Ref) bool {
	return ref.End <= s.view.getDurableSummary().Position.Offset
}

// Load reads the server's state, in two round trips, and checks it against Memory. It prefetches
// the checkpoint buckets for selection. A server that cannot be trusted gives a *LossError.
func (s *Server) Load(ctx context.Context, selection lengthlog.Selection) error {
	return s.load(ctx, selection, false)
}

// load is Load. With hasBarrier it also appends a barrier, which makes the records before it durable.
func (s *Server) load(ctx context.Context, selection lengthlog.Selection, hasBarrier bool) error {
	remembered := lengthlog.SelectLater(s.Memory.Durable, s.Memory.Witnessed)
	var (
		background, first errgroup.Group
		checkpoint        checkpointBase
		barrier           lengthlog.ID
		format            Format
		witness           []byte
	)
	background.Go(func() (err error) {
		format, err = s.ReadFormat(ctx)
		return err
	})
	if hasBarrier {
		first.Go(func() (err error) {
			attempts, err := s.appendAttempts(ctx, lengthlog.Entry{Kind: lengthlog.KindBarrier})
			barrier = attempts.acknowledged
			return err
		})
	}
	first.Go(func() (err error) {
		checkpoint, err = s.readLatestCheckpoint(ctx)
		return err
	})
	first.Go(func() (err error) {
		witness, err = s.readWitness(ctx)
		return err
	})
	err := first.Wait()
	var hasAnchor bool
	if err == nil {
		s.view = view{base: checkpoint, loadedAt: time.Now()}
		s.view.replay.Base = checkpoint.getSummary()
		var second errgroup.Group
		second.Go(func() error {
			// Resolve meets the same error, and recovers from it.
			_ = s.loadBuckets(ctx, &checkpoint, selection)
			return nil
		})
		if s.view.replay.CheckPosition(remembered) == lengthlog.BeforeBase {
			second.Go(func() (err error) {
				hasAnchor, err = s.readAnchor(ctx, remembered)
				return err
			})
		}
		second.Go(func() error { return s.readRecords(ctx, &s.view.replay, stopIfLong) })
		err = second.Wait()
	}
	if formatErr := background.Wait(); formatErr != nil {
		return formatErr
	}
	if err := s.checkFormat(format); err != nil {
		return err
	}
	s.view.format = format
	if checkpoint.Checkpoint != nil && checkpoint.Server != format.Server {
		s.view, err = view{format: format}, errLongTail
	}
	if errors.Is(err, errLongTail) {
		err = s.replaceCheckpoint(ctx, false)
	}
	if err := s.checkRecords(ctx, err); err != nil {
		return err
	}
	if !hasAnchor {
		if err := s.CheckPosition(ctx, remembered); err != nil {
			return err
		}
	}
	if position := decodeWitness(witness, format.Server); s.view.replay.CheckPosition(position) == lengthlog.Mismatched {
		if err := s.CheckPosition(ctx, position); err != nil {
			return err
		}
	}
	if s.Memory.Durable.Epoch == s.GetSummary().Position.Epoch {
		s.view.durableCount = s.view.replay.CountRecordsBefore(s.Memory.Durable.Offset)
	}
	s.view.checkedPosition = remembered
	s.advanceDurable(barrier)
	if latency := s.Client.GetTiming().MinLatency; latency > s.Memory.Latency*3/2 || latency < s.Memory.Latency/2 {
		s.Memory.Latency = latency
	}
	s.Memory.Format = format
	s.view.witness = decodeWitness(witness, format.Server)
	return nil
}

func (s *Server) checkFormat(format Format) error {
	expected := s.Memory.Format
	switch {
	case expected.IsZero() || expected == format:
		return nil
	case expected.Repository == format.Repository:
		return failure.Errorf(failure.ErrInvalid, "this is server %d of the pair, expected server %d; check the remote's URLs",
			format.Index+1, expected.Index+1)
	}
	return failure.Errorf(failure.ErrCorrupt, "the server holds repository %s, expected %s; check the URL, or add it as another remote",
		format.Repository, expected.Repository)
}

// Refresh reads the records after the durable prefix again. If a request fails, the view stays as it was,
// so that a caller that continues does not take its durable prefix for the server's state.
func (s *Server) Refresh(ctx context.Context) error {
	previous, provisional := s.view, slices.Clone(s.view.replay.Records[s.view.durableCount:])
	s.view.replay.Rewind(s.view.durableCount)
	err := s.checkRecords(ctx, s.readRecords(ctx, &s.view.replay, keepEntries))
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
	s.Memory.Durable = lengthlog.SelectLater(s.Memory.Durable, s.view.getDurableSummary().Position)
	s.Memory.Witnessed = lengthlog.SelectLater(s.Memory.Witnessed, s.GetSummary().Quoted)
	return found
}

// A windowFunc is called after each full window of a read, and can end the read with an error.
type windowFunc func(replay *lengthlog.Replay) error

var errLongTail = errors.New("the checkpoint is far behind the length record")

func keepEntries(*lengthlog.Replay) error { return nil }
func stopIfLong(*lengthlog.Replay) error  { return errLongTail }

// readRecords feeds replay from the end of its last record to the end of the file.
func (s *Server) readRecords(ctx context.Context, replay *lengthlog.Replay, afterWindow windowFunc) error {
	replay.Rewind(len(replay.Records))
	start := replay.GetSummary().Position
	overlap := min(start.Offset, lengthlog.AnchorSize)
	for {
		data, err := s.readLengths(ctx, replay.GetLength()-overlap, readWindow)
		if err != nil {
			return err
		}
		if overlap > 0 && !start.MatchesAnchor(data) {
			return failure.Errorf(failure.ErrCorrupt, "%w", errAnchorMismatch)
		}
		replay.Feed(data[overlap:])
		if overlap = 0; len(data) < readWindow {
			return nil
		}
		if err := afterWindow(replay); err != nil {
			return err
		}
	}
}

// readLengths reads a range of the length record. No entry contains a zero byte, so a reply with
// one is accepted only if a second read gives the same bytes.
func (s *Server) readLengths(ctx context.Context, offset, length int64) ([]byte, error) {
	var previous []byte
	for backoff := s.Client.StartBackoff(); ; {
		data, err := s.Client.Read(ctx, lengthsPath, offset, length)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		lastZero := bytes.LastIndexByte(data, 0)
		if err != nil || lastZero < 0 || bytes.HasPrefix(previous, data[:lastZero+1]) {
			return data, err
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
	data, err := s.readLengths(ctx, position.Offset-lengthlog.AnchorSize, lengthlog.AnchorSize)
	return position.MatchesAnchor(data), err
}

// State is the part of a server's state that a selection names. Other refs and packs may be present
// in its tables, with wrong values.
type State struct {
	lengthlog.Tables
	// outcomes holds the outcome of each commit record that affects the selection, by index.
	outcomes map[int]lengthlog.Outcome
}

// Resolve returns the state after all records read so far, provisional ones included.
func (s *Server) Resolve(ctx context.Context, selection lengthlog.Selection) (State, error) {
	return s.resolve(ctx, selection, false)
}

// resolve is Resolve. With isDurable it returns the state after the durable prefix.
func (s *Server) resolve(ctx context.Context, selection lengthlog.Selection, isDurable bool) (State, error) {
	for {
		records := s.view.replay.Records
		if isDurable {
			records = records[:s.view.durableCount]
		}
		expanded, indexes := selection.Expand(records)
		err := s.loadBuckets(ctx, &s.view.base, expanded)
		if err == nil {
			state := State{Tables: s.view.base.cloneTables(), outcomes: map[int]lengthlog.Outcome{}}
			for _, index := range indexes {
				state.outcomes[index] = state.Apply(&records[index])
			}
			return state, nil
		}
		if !errors.Is(err, errUnusableCheckpoint) {
			return State{}, err
		}
		if err := s.checkRecords(ctx, s.replaceCheckpoint(ctx, true)); err != nil {
			return State{}, err
		}
	}
}

package remote

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// LossError reports a server that has lost data, or whose repair is unfinished (I9). It matches
// failure.ErrCorrupt.
type LossError struct {
	Cause error
	// Epoch is the latest epoch that the server is known to have had, or 0.
	Epoch int64
	// IsEvident is set if every client sees the loss by itself, so that no mark is needed.
	IsEvident bool
}

func newLossError(format string, args ...any) *LossError {
	return &LossError{Cause: fmt.Errorf(format, args...)}
}

func (e *LossError) Error() string {
	return fmt.Sprintf("the server has lost data (%v); run `bkv repair`", e.Cause)
}

// GetProblem returns e as a problem of the file that shows it.
func (e *LossError) GetProblem() Problem {
	problem := Problem{Path: lengthsPath, Message: fmt.Sprintf("the server has lost data: %v", e.Cause)}
	if errors.Is(e, errNoFormat) || errors.Is(e, errDamagedFormat) {
		problem.Path = formatPath
	}
	return problem
}

func (e *LossError) Unwrap() []error { return []error{failure.ErrCorrupt, e.Cause} }

// checkRecords decides whether the records just read can be trusted. readErr is that read's error.
// Whatever a checkpoint or a single reply could explain is settled by a replay from offset 0.
func (s *Server) checkRecords(ctx context.Context, readErr error) error {
	if readErr != nil && !errors.Is(readErr, errAnchorMismatch) {
		return readErr
	}
	summary, base := s.GetSummary(), s.view.replay.Base.Position
	// A checkpoint of an earlier epoch may reflect entries that the record has since lost.
	hasNewEpoch := base.Offset > 0 && base.Epoch != summary.Position.Epoch
	if readErr != nil || (summary.Mark.IsZero() && (summary.DamageOffset != 0 || hasNewEpoch)) {
		if err := s.replayFromStart(ctx); err != nil {
			return err
		}
	}
	return s.checkSummary()
}

func (s *Server) checkSummary() error {
	switch summary := s.GetSummary(); {
	case !summary.Mark.IsZero() && summary.Mark != s.toleratedMark:
		return &LossError{Cause: errors.New("it is marked as stale, or is being repaired"), IsEvident: true}
	case summary.DamageOffset != 0:
		return newLossError("the entry of %q that ends at offset %d is of an unknown type or contradicts the entries before it",
			lengthsPath, summary.DamageOffset)
	case summary.Position.Epoch == 0:
		return newLossError("%q is missing, or lacks its first entry", lengthsPath)
	}
	return nil
}

// replayFromStart discards the checkpoint, and checks that the record still has the durable prefix.
func (s *Server) replayFromStart(ctx context.Context) error {
	durable := s.view.getDurableSummary().Position
	s.view = view{format: s.view.format, base: checkpointBase{rejected: s.view.base.rejected}}
	if err := s.readRecords(ctx, &s.view.replay, keepEntries); err != nil {
		return err
	}
	return s.restoreDurable(durable)
}

// restoreDurable marks the prefix up to position as durable in a view that was read afterwards.
func (s *Server) restoreDurable(position lengthlog.Position) error {
	if s.view.replay.CheckPosition(position) == lengthlog.Mismatched {
		return newPositionError(position)
	}
	if position.Epoch == s.GetSummary().Position.Epoch {
		s.view.durableCount = s.view.replay.CountRecordsBefore(position.Offset)
	}
	return nil
}

func newPositionError(position lengthlog.Position) error {
	err := newLossError("%q no longer has the %d bytes that were durable in epoch %d", lengthsPath, position.Offset, position.Epoch)
	err.Epoch = position.Epoch
	return err
}

// CheckPosition returns a *LossError unless the record has a prefix that is known to have been durable.
func (s *Server) CheckPosition(ctx context.Context, position lengthlog.Position) error {
	verdict := s.view.replay.CheckPosition(position)
	if verdict == lengthlog.Mismatched {
		// The position may be newer than the last read.
		if err := s.Refresh(ctx); err != nil {
			return err
		}
		verdict = s.view.replay.CheckPosition(position)
	}
	if verdict == lengthlog.BeforeBase {
		if hasAnchor, err := s.readAnchor(ctx, position); err != nil || hasAnchor {
			return err
		}
	}
	if verdict != lengthlog.Matched {
		if err := s.replayFromStart(ctx); err != nil {
			return err
		}
		if s.view.replay.CheckPosition(position) != lengthlog.Matched {
			return newPositionError(position)
		}
		return s.checkSummary()
	}
	return nil
}

// CheckPeerSummary checks this server against what the other server's record says about it.
func (s *Server) CheckPeerSummary(ctx context.Context, peer lengthlog.Summary) error {
	if peer.PeerStaleEpoch >= s.GetSummary().Position.Epoch {
		// The mark may be older than a repair that finished after the last read.
		if err := s.Refresh(ctx); err != nil {
			return err
		}
		if peer.PeerStaleEpoch >= s.GetSummary().Position.Epoch {
			return &LossError{Cause: errors.New("the other server has it marked as stale"), Epoch: peer.PeerStaleEpoch}
		}
	}
	if peer.Peer.Compare(s.Memory.Witnessed) <= 0 {
		return nil
	}
	s.Memory.Witnessed = peer.Peer
	return s.CheckPosition(ctx, peer.Peer)
}

// GetHighestEpoch returns the latest epoch that this client has evidence of.
func (s *Server) GetHighestEpoch() int64 {
	return max(s.GetSummary().Position.Epoch, s.Memory.Durable.Epoch, s.Memory.Witnessed.Epoch)
}

// MarkStale tells every later client that this server has lost data, unless its record says so.
func (s *Server) MarkStale(ctx context.Context) error {
	summary := s.GetSummary()
	if s.view.format.IsZero() || !summary.Mark.IsZero() || summary.Position.Epoch == 0 {
		return nil
	}
	_, err := s.appendAttempts(ctx, lengthlog.Entry{Kind: lengthlog.KindStale, Epoch: summary.Position.Epoch})
	return err
}

// MarkPeerStale tells every later client that the other server has lost data in epoch.
func (s *Server) MarkPeerStale(ctx context.Context, epoch int64) error {
	if s.GetSummary().PeerStaleEpoch >= epoch {
		return nil
	}
	_, err := s.appendEntry(ctx, s.newEntry(lengthlog.Entry{Kind: lengthlog.KindPeerStale, PeerEpoch: epoch}))
	return err
}

package remote

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// sweepPeriod is the mean number of upkeep steps between two listings of all packs.
	sweepPeriod    = 16
	busySampleTime = 250 * time.Millisecond
	// maxMergeStepCount bounds the index merges of one upkeep step.
	maxMergeStepCount = 4
)

// IsUpkeepDue reports whether this client should do a step of upkeep. It is due for the push whose
// commit entry is the first to pass a multiple of the checkpoint interval, so in a crowd a few
// clients are chosen without any agreement. A push without others beside it also makes up for a
// chosen client that died.
func (p *Push) IsUpkeepDue() bool {
	s := p.server
	interval := s.environment.Sizes.CheckpointInterval
	if !p.hasCommitted {
		return false
	}
	if p.ForeignCommitCount == 0 && s.getTailLength() > interval+interval/4 {
		return true
	}
	previousEnd := s.view.replay.Base.Position.Offset
	for _, record := range s.view.replay.Records {
		if record.Kind != lengthlog.KindCommit {
			continue
		}
		if isSamePush(record.Push, p.id) && record.End/interval != previousEnd/interval {
			return true
		}
		previousEnd = record.End
	}
	return false
}

// IsBusy reports whether the length record grows by a checkpoint interval within busySampleTime. Another
// push has then been chosen for a later step of upkeep.
func (s *Server) IsBusy(ctx context.Context) (bool, error) {
	before, err := s.Client.Stat(ctx, lengthsPath)
	if err == nil {
		err = reliable.Sleep(ctx, busySampleTime)
	}
	if err != nil {
		return false, err
	}
	after, err := s.Client.Stat(ctx, lengthsPath)
	return after.Size-before.Size >= s.environment.Sizes.CheckpointInterval, err
}

// getTailLength returns the number of bytes of the length record after the loaded checkpoint.
func (s *Server) getTailLength() int64 {
	return s.GetSummary().Position.Offset - s.view.replay.Base.Position.Offset
}

// Maintain writes a checkpoint, extends the object index, and rolls back abandoned pushes. Unless
// isComplete, it does a bounded step of each. The state must have been loaded.
func (s *Server) Maintain(ctx context.Context, isComplete bool) error {
	if !isComplete && s.getTailLength() < s.environment.Sizes.CheckpointInterval/2 {
		return nil // another client has just done a step
	}
	if err := s.probeStorage(ctx); err != nil {
		return err
	}
	if err := s.useReserve(ctx, func() error { return s.appendBarrier(ctx) }); err != nil {
		return err
	}
	// The checkpoint comes first, as every client gains from it, but a full disk must not prevent
	// the rollback that frees space.
	checkpointErr := s.WriteCheckpoint(ctx)
	if checkpointErr != nil && !errors.Is(checkpointErr, transport.ErrNoSpace) {
		return checkpointErr
	}
	// The entries of a long tail take much memory, and the new checkpoint makes them unnecessary.
	if checkpointErr == nil && s.getTailLength() > readWindow {
		if err := s.checkRecords(ctx, s.replaceCheckpoint(ctx, false)); err != nil {
			return err
		}
	}
	if checkpointErr != nil {
		s.isDiskFull.Store(true)
	}
	sweep := isComplete || checkpointErr != nil || s.drawUint64()%sweepPeriod == 0
	if err := s.RollBackAbandoned(ctx, sweep); err != nil || checkpointErr != nil {
		return errors.Join(err, checkpointErr)
	}
	if isComplete {
		if err := s.RollBackUndecided(ctx); err != nil {
			return err
		}
	}
	if _, err := s.Client.Stat(ctx, reservePath); errors.Is(err, fs.ErrNotExist) {
		if err := s.writeReserve(ctx); err != nil {
			return err
		}
	}
	return s.MaintainIndex(ctx, isComplete)
}

// MaintainIndex extends and merges the object index: by a bounded step, or all of it if isComplete.
func (s *Server) MaintainIndex(ctx context.Context, isComplete bool) error {
	index, err := s.OpenIndex(ctx)
	if err != nil {
		return err
	}
	if isComplete {
		if _, err := index.Verify(ctx); err != nil {
			return err
		}
	}
	if err := s.fillGaps(ctx, index, isComplete); err != nil {
		return err
	}
	if err := s.extendIndex(ctx, index, index.GetCursor(), s.view.getDurableSummary().Position.Offset, !isComplete); err != nil {
		return err
	}
	if isComplete {
		return index.MergeAll(ctx)
	}
	for step := 0; step < maxMergeStepCount && index.IsMergeDue(); step++ {
		if err := index.MergeStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// fillGaps indexes again the intervals whose files are missing or damaged.
func (s *Server) fillGaps(ctx context.Context, index *objectindex.Index, isComplete bool) error {
	for previous := (objectindex.Gap{}); ; {
		gap, found, err := index.FindGap(ctx)
		if err != nil || !found || gap == previous {
			return err
		}
		endOffset := min(gap.EndOffset, s.view.getDurableSummary().Position.Offset)
		if err := s.extendIndex(ctx, index, gap.From, endOffset, !isComplete); err != nil || !isComplete {
			return err
		}
		previous = gap
	}
}

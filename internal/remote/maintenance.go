package remote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// sweepPeriod is the mean number of maintenance steps between two listings of all packs.
	sweepPeriod = 16
	// maxMergeStepCount bounds the index merges of one maintenance step.
	maxMergeStepCount = 4
	// overdueRunCount is the number of index runs for each lookup at which even a slow client merges large ones.
	overdueRunCount = 32
	// defaultIndexDuration is the MaintenanceScope.Duration of MaintainIndex.
	defaultIndexDuration = 10 * time.Second
)

// ErrReadOnly means that the server does not let this client write at all.
var ErrReadOnly = errors.New("maintenance needs write access")

// MaintenanceScope says how much Maintain does.
type MaintenanceScope struct {
	// IsComplete does all the work. Otherwise the index gets about Duration of this client's link.
	IsComplete bool
	Duration   time.Duration
	// OnlyCheckpoint leaves the index and the rollbacks to another client.
	OnlyCheckpoint bool
	// MayWait permits a wait for the lock timeout, on a server whose file times do not advance.
	MayWait bool
}

// Maintain writes a checkpoint, rolls back abandoned pushes and extends the object index. The state must
// have been loaded.
func (s *Server) Maintain(ctx context.Context, scope MaintenanceScope) error {
	// Less growth than this means that another client has just run a step.
	minGrowth := s.environment.Sizes.CheckpointInterval / 2
	budget := &linkBudget{server: s, duration: scope.Duration}
	if scope.IsComplete {
		minGrowth, budget = 0, nil
	}
	isCheckpointDue := s.getTailLength() >= minGrowth
	if scope.OnlyCheckpoint && !isCheckpointDue {
		return nil
	}
	if err := s.beginWrites(ctx); err != nil {
		return err
	}

	// The checkpoint comes first, as every client gains from it.
	var err error
	if isCheckpointDue {
		err = s.renewCheckpoint(ctx)
	}
	// A full disk must not prevent the rollbacks that free space.
	isDiskFull := errors.Is(err, transport.ErrNoSpace)
	if isDiskFull {
		s.isDiskFull.Store(true)
	} else if err != nil || scope.OnlyCheckpoint {
		return err
	}
	if err := s.RollBackAbandoned(ctx, scope.IsComplete || isDiskFull || s.drawUint64()%sweepPeriod == 0); err != nil {
		return err
	}
	if err == nil {
		err = s.restoreReserve(ctx)
	}
	if err == nil {
		err = s.updateIndex(ctx, minGrowth, budget)
	}
	if scope.MayWait && (err == nil || errors.Is(err, transport.ErrNoSpace)) {
		return errors.Join(s.RollBackUndecided(ctx), err)
	}
	return err
}

// beginWrites makes the loaded records durable (I4).
func (s *Server) beginWrites(ctx context.Context) error {
	err := s.probeStorage(ctx)
	if err == nil {
		err = s.useReserve(ctx, func() error { return s.appendBarrier(ctx) })
	}
	if errors.Is(err, transport.ErrRejected) {
		return fmt.Errorf("%w: %w", ErrReadOnly, err)
	}
	return err
}

func (s *Server) renewCheckpoint(ctx context.Context) error {
	// While the other record quotes only positions before the checkpoint, checking them costs every client a round trip.
	var note sync.WaitGroup
	defer note.Wait()
	if position := s.GetDurableSummary().Position; s.NoteOnPeer != nil {
		note.Go(func() { _ = s.NoteOnPeer(ctx, position) })
	}
	if err := s.WriteCheckpoint(ctx); err != nil || s.getTailLength() <= readWindow {
		return err
	}
	// The entries of a long tail take much memory, and the new checkpoint makes them unnecessary.
	return s.checkRecords(ctx, s.replaceCheckpoint(ctx, false))
}

// restoreReserve writes the reserve file if a full disk has used it up.
func (s *Server) restoreReserve(ctx context.Context) error {
	if _, err := s.Client.Stat(ctx, reservePath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.writeReserve(ctx)
}

// MaintainIndex extends and merges the object index: by a bounded step, or all of it if isComplete.
func (s *Server) MaintainIndex(ctx context.Context, isComplete bool) error {
	if isComplete {
		return s.updateIndex(ctx, 0, nil)
	}
	return s.updateIndex(ctx, 0, &linkBudget{server: s, duration: defaultIndexDuration})
}

// updateIndex extends the object index if it lacks minGrowth bytes of the length record, and merges it.
// With a nil budget it also verifies the index, and merges it completely.
func (s *Server) updateIndex(ctx context.Context, minGrowth int64, budget *linkBudget) error {
	index, err := s.OpenIndex(ctx)
	if err != nil {
		return err
	}
	if budget == nil {
		if _, err := index.Verify(ctx); err != nil {
			return err
		}
	}
	if err := s.fillGaps(ctx, index, budget); err != nil {
		return err
	}
	if endOffset := s.view.getDurableSummary().Position.Offset; endOffset-index.GetCursor().Offset >= minGrowth {
		if err := s.extendIndex(ctx, index, index.GetCursor(), endOffset, budget); err != nil {
			return err
		}
	}
	if budget == nil {
		return index.MergeAll(ctx)
	}
	for step := 0; step < maxMergeStepCount && index.IsMergeDue(); step++ {
		if !budget.spendBytes(ctx, index.GetMergeSize()) && index.GetStats().MaxRunsPerHash < overdueRunCount {
			break // the merge is left to a client with a faster link
		}
		if err := index.MergeStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// fillGaps indexes again the intervals whose files are missing or damaged, or whose slices were unreadable.
// With a budget it selects one at random, so that a permanently unreadable slice does not starve the others.
func (s *Server) fillGaps(ctx context.Context, index *objectindex.Index, budget *linkBudget) error {
	gaps, err := index.ListGaps(ctx)
	if err != nil {
		return err
	}
	if budget != nil && len(gaps) > 1 {
		gaps = []objectindex.Gap{gaps[s.drawUint64()%uint64(len(gaps))]}
	}
	for _, gap := range gaps {
		endOffset := min(gap.EndOffset, s.view.getDurableSummary().Position.Offset)
		if err := s.extendIndex(ctx, index, gap.From, endOffset, budget); err != nil {
			return err
		}
	}
	return nil
}

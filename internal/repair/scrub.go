package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// scrubServer completes a pass over r's slices. A stale server needs one pass in its current epoch. Any other server
// gets a new pass only in mode Full.
func (s *step) scrubServer(ctx context.Context, r *replica) error {
	switch {
	case r.server.IsStale():
		if err := r.prepareStalePass(ctx); err != nil {
			return err
		}
	case s.mode != Full:
		return nil
	case r.peer != nil && r.peer.server.IsStale():
		return nil // ensureWholePass follows the repair of the other server, which is more urgent
	case !s.isHashed[r.server.URL]:
		r.scrub.startPass(r.summary.Position.Epoch)
	}
	return s.continuePass(ctx, r, false)
}

// ensureWholePass scrubs r, if it is in service and this step has not yet hashed it from offset 0.
func (s *step) ensureWholePass(ctx context.Context, r *replica) error {
	if r.server.IsStale() || s.isHashed[r.server.URL] {
		return nil
	}
	r.scrub.startPass(r.summary.Position.Epoch)
	if err := s.continuePass(ctx, r, false); err != nil {
		return err
	}
	return s.returnToService(ctx, r)
}

// scrubRoutinely advances the continuous background scrub of a server that is in service, within routineScrubRate.
func (s *step) scrubRoutinely(ctx context.Context, r *replica) error {
	if r.wasStale || !r.scrub.isRoutineStepDue() {
		return nil
	}
	if r.scrub.IsComplete {
		// The pass can take weeks to find the missing commits again, and clones must retry them meanwhile.
		missing := r.scrub.Missing
		r.scrub.startPass(r.summary.Position.Epoch)
		r.scrub.Missing = missing
	}
	if err := s.continuePass(ctx, r, true); err != nil {
		return err
	}
	return s.classifyMissing(ctx, r) // until then, the status also counts the commits that no ref needs
}

// prepareStalePass begins a pass over a stale server, unless a pass of its current epoch can continue. It accepts the
// sizes of the short packs, since the pass restores their content before the server returns to service.
func (r *replica) prepareStalePass(ctx context.Context) error {
	cursor := &r.scrub
	sizeErr := r.server.CheckPackSizes(ctx)
	if sizeErr != nil && !remote.IsLoss(sizeErr) {
		return sizeErr
	}
	hasBegun := cursor.Epoch == r.summary.Position.Epoch
	if hasBegun && sizeErr != nil {
		// Another client may have completed the pass, and must not return the server to service.
		return r.server.FlagLoss(ctx, sizeErr)
	}
	hasUnlistedMissing := cursor.HasMoreMissing && len(cursor.Missing) == 0
	if hasBegun && !hasUnlistedMissing {
		return nil
	}
	if cursor.RestoreEpoch != r.summary.Position.Epoch {
		offset, wasRestored, err := findRestorePoint(ctx, r)
		if err != nil {
			return err
		}
		if wasRestored {
			cursor.RestoreOffset, cursor.RestoreEpoch = offset, r.summary.Position.Epoch
		}
	}
	cursor.startPass(r.summary.Position.Epoch)
	if err := r.server.AcceptShortPacks(ctx); err != nil {
		return err
	}
	return r.server.WriteCursor(ctx, scrubCursorName, cursor)
}

// continuePass scrubs until the pass is complete or, with isRoutine, for about routineScrubDuration.
func (s *step) continuePass(ctx context.Context, r *replica, isRoutine bool) error {
	start := time.Now()
	cursor := &r.scrub
	isFromStart := cursor.Replayed.Position.Offset == 0
	cursor.StepBytes = 0
	for !cursor.IsComplete {
		records, err := closure.ReadBatch(ctx, r.server, cursor.Replayed, r.summary.Position.Offset, s.budget.batchSize)
		if err != nil {
			return err
		}
		if len(records) > 0 {
			err = s.scrubRecords(ctx, r, records)
		}
		if err == nil && (len(records) == 0 || cursor.Replayed.Position.Offset >= r.summary.Position.Offset) {
			err = s.completePass(ctx, r)
		}
		if err != nil {
			return err
		}
		if err := r.writeScrubCursor(ctx); err != nil {
			return err
		}
		if cursor.IsComplete {
			break
		}
		err = s.budget.checkTime()
		isRoutineStepDone := time.Since(start) > routineScrubDuration && cursor.StepBytes >= routineScrubRate
		if isRoutine && (err != nil || isRoutineStepDone) {
			return nil
		} else if err != nil {
			return err
		}
	}
	s.isHashed[r.server.URL] = s.isHashed[r.server.URL] || isFromStart
	return nil
}

func (r *replica) writeScrubCursor(ctx context.Context) error {
	if err := ignoreFullDisk(r.updateLossMarker(ctx)); err != nil {
		return err
	}
	r.scrub.StepTime, r.scrub.LossListSize = time.Now().UTC(), nil
	if r.scrub.countNeeded() > 0 {
		info, err := r.server.Client.Stat(ctx, remote.LossListPath)
		if remote.IgnoreAbsence(err) != nil {
			return err
		}
		r.scrub.LossListSize = &info.Size
	}
	return ignoreFullDisk(r.server.WriteCursor(ctx, scrubCursorName, &r.scrub))
}

// updateLossMarker tells pushes whether a ref may need a missing commit.
func (r *replica) updateLossMarker(ctx context.Context) error {
	switch {
	case r.scrub.countNeeded() > 0:
		return r.server.CreateLossMarker(ctx, remote.UnrepairedLossMarker)
	case r.scrub.IsComplete:
		return r.server.DeleteLossMarker(ctx, remote.UnrepairedLossMarker)
	}
	return nil
}

// completePass checks the record itself, and then the slices of the refs. It rewinds a pass that has relied on a corrupt
// substitute. Each repetition knows more CorruptPacks than the last, so they end.
func (s *step) completePass(ctx context.Context, r *replica) error {
	if r.failsReplay || r.scrub.Replayed.Position.Hash != r.summary.Position.Hash {
		if err := s.handleCorruptRecord(ctx, r); err != nil {
			return err
		}
	}
	if r.scrub.HasCorruptSubstitute {
		r.scrub.rewindPass()
		return nil
	}
	if err := s.restoreRefSlices(ctx, r); err != nil {
		return err
	}
	if r.server.IsStale() {
		if err := r.server.AcceptRemoval(ctx, slices.SortedFunc(maps.Values(r.scrub.Untrusted), comparePacks)); err != nil {
			return err
		}
	}
	if s.mode == Full {
		if err := ignoreFullDisk(r.server.RaiseShortMarkers(ctx, r.scrub.Untrusted)); err != nil {
			return err
		}
	}
	r.scrub.IsComplete, r.scrub.PassTime = true, time.Now().UTC()
	return nil
}

func comparePacks(a, b lengthlog.Slice) int { return a.Pack.Compare(b.Pack) }

// handleCorruptRecord handles a length record that has lost entries which its checkpoint still includes. Clients get
// correct results as long as a checkpoint exists. The fix is a new epoch, which makes the server stale.
func (s *step) handleCorruptRecord(ctx context.Context, r *replica) error {
	r.scrub.IsRecordCorrupt = true
	if !r.server.IsStale() && !r.mayLeaveService() {
		r.server.Warnf("the length record is corrupt before its checkpoint; run `bkv repair`")
		return nil
	}
	return s.restartRecord(ctx, r)
}

// restartRecord starts an epoch on the state that a replay of r's record gives. It returns a
// *remote.LossError, so that the step restarts.
func (s *step) restartRecord(ctx context.Context, r *replica) error {
	if r.hasIntactPeer() { // the replay may lack heads that only r has
		if err := s.replicateHeads(ctx, r.peer); err != nil {
			return err
		}
	}
	loss := &remote.LossError{Cause: errors.New("its length record is corrupt before its checkpoint")}
	if err := r.server.ReloadWithoutCheckpoint(ctx); !remote.IsLoss(err) {
		return err // without an error, only the cursor was wrong
	}
	peer := cmp.Or(r.peer, r)
	return cmp.Or[error](s.startEpoch(ctx, mirror.LoadedServer{Server: r.server, Err: loss}, peer.server), loss)
}

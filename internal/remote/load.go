package remote

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// pendingLoad is the state of a load between its two round trips.
type pendingLoad struct {
	selection lengthlog.Selection
	// recorded is the latest position in ServerState, and hasAnchor is set once the record has shown its anchor.
	recorded  lengthlog.Position
	hasAnchor bool
	witness   lengthlog.Position
	// hasSyncFailure is set if SyncFailureMarker exists, unless this session is a repair.
	hasSyncFailure bool
	markers        markerListing
}

// Load reads the server's state, in two round trips, and checks it against ServerState. It prefetches
// the checkpoint buckets for selection. A server that cannot be trusted gives a *LossError.
func (s *Server) Load(ctx context.Context, selection lengthlog.Selection) error {
	if err := s.loadRoot(ctx, selection); err != nil {
		return err
	}
	return s.loadTail(ctx, nil)
}

// loadRoot is the first round trip of Load. It checks the server's identity, and reads the checkpoint root.
func (s *Server) loadRoot(ctx context.Context, selection lengthlog.Selection) error {
	var (
		group      errgroup.Group
		checkpoint checkpointBase
		format     Format
		formatErr  error
		witness    []byte
		hasMarker  bool
	)
	group.Go(func() error {
		format, formatErr = s.ReadFormat(ctx)
		return nil
	})
	group.Go(func() (err error) {
		checkpoint, err = s.readLatestCheckpoint(ctx)
		return err
	})
	group.Go(func() (err error) {
		witness, err = s.readWitness(ctx)
		return err
	})
	// The stale flag is not enough: the marker's author may have been killed, and an earlier release clears that flag.
	group.Go(func() (err error) {
		if !s.isRepairing {
			hasMarker, err = s.HasLossMarker(ctx, SyncFailureMarker)
		}
		return err
	})
	err := group.Wait()
	if err == nil {
		s.view = view{base: checkpoint, replay: lengthlog.Replay{Base: checkpoint.getSummary()}, loadedAt: time.Now()}
	}
	if err == nil && IsLoss(formatErr) {
		_ = s.readRecords(ctx, &s.view.replay, stopIfLong) // a repair needs whatever epochs the record still shows
	}
	if formatErr != nil {
		return formatErr
	}
	if err := s.checkFormat(format); err != nil {
		return err
	}
	s.view.format = format
	if err != nil {
		return err
	}
	if isUnrepaired, err := s.resumeSyncFailure(ctx); err != nil {
		return err
	} else if isUnrepaired && !s.isRepairing {
		hasMarker = true
	}
	if len(selection.Packs) == 0 && s.State.Durable.Offset > checkpoint.getSummary().Position.Offset {
		selection.Packs = s.State.ListPackIDs() // the tail probably has entries of this client, which name them
	}
	s.view.pending = &pendingLoad{
		selection: selection, recorded: s.State.getLatestPosition(), witness: decodeWitness(witness, format.Server),
		hasSyncFailure: hasMarker,
	}
	return nil
}

// startPrefetch reads what a pending load needs apart from the tail, concurrently with the caller's requests. The
// caller must call wait before it resolves anything.
func (s *Server) startPrefetch(ctx context.Context) (wait func()) {
	var group sync.WaitGroup
	pending, checkpoint := s.view.pending, s.view.base
	if pending == nil {
		return group.Wait
	}
	// After an error, Resolve, recordEpochMarkers and checkPosition repeat these requests.
	epoch := checkpoint.getSummary().Position.Epoch
	group.Go(func() { _ = s.readNewEpochMarkers(ctx, epoch, &pending.markers) })
	group.Go(func() { _ = s.loadBuckets(ctx, &checkpoint, pending.selection) })
	if !pending.hasAnchor && s.view.replay.CheckPosition(pending.recorded) == lengthlog.BeforeBase {
		group.Go(func() { pending.hasAnchor, _ = s.readAnchor(ctx, pending.recorded) })
	}
	return group.Wait
}

// loadTail is the second round trip of Load. pipelined may hold the reply to getTailRequest.
func (s *Server) loadTail(ctx context.Context, pipelined []transport.Reply) error {
	waitForPrefetch := s.startPrefetch(ctx)
	pending, format := s.view.pending, s.view.format
	s.view.pending = nil
	err := s.readRecords(ctx, &s.view.replay, stopIfLong, pipelined...)
	waitForPrefetch()
	if s.view.base.Checkpoint != nil && s.view.base.Server != format.Server {
		s.view, err = view{format: format}, errLongTail
	}
	if errors.Is(err, errLongTail) {
		err = s.readLongTail(ctx)
	}
	if err := s.checkRecords(ctx, err); err != nil {
		return err
	}
	if pending.hasSyncFailure {
		return &LossError{Cause: errFailedSync, IsVisibleToAll: true}
	}
	if !pending.hasAnchor || s.view.replay.CheckPosition(pending.recorded) != lengthlog.BeforeBase {
		err := s.checkPosition(ctx, pending.recorded)
		if IsLoss(err) {
			err = s.supersedeLostPosition(ctx, pending.recorded, err)
		}
		if err != nil {
			return err
		}
	}
	if s.view.replay.CheckPosition(pending.witness) == lengthlog.Mismatched {
		if err := s.checkPosition(ctx, pending.witness); err != nil {
			return err
		}
	}
	if err := s.recordEpochMarkers(ctx, pending.markers); err != nil {
		return err
	}
	if s.State.Durable.Epoch == s.GetSummary().Position.Epoch {
		s.view.durableCount = s.view.replay.CountRecordsBefore(s.State.Durable.Offset)
	}
	s.view.checkedPosition, s.view.witness = pending.recorded, pending.witness
	s.advanceDurable(lengthlog.ID{})
	if latency := s.Client.GetTiming().MinLatency; latency > s.State.Latency*3/2 || latency < s.State.Latency/2 {
		s.State.Latency = latency
	}
	s.State.Format = format
	return nil
}

// ErrOtherServer means that the directory holds another server than the one in ServerState.
var ErrOtherServer = errors.New("the directory holds another server")

func (s *Server) checkFormat(format Format) error {
	expected := s.State.Format
	switch {
	case expected.IsZero() || s.State.AcceptsFormat(format):
		return nil
	case expected.Repository == format.Repository:
		return failure.Errorf(errors.Join(failure.ErrInvalid, ErrOtherServer),
			"this is server %d of the pair, expected server %d; check the remote's URLs",
			format.Index+1, expected.Index+1)
	}
	return failure.Errorf(errors.Join(failure.ErrCorrupt, ErrOtherServer),
		"the server holds repository %s, expected %s; check the URL, or add it as another remote",
		format.Repository, expected.Repository)
}

// BeginLoad is the first round trip of Load, for a push. The next Refresh, or the read-back of the next entry,
// completes the load. With readsAnchor it also reads what MatchesState needs, and returns the size of the length
// record.
func (s *Server) BeginLoad(
	ctx context.Context, selection lengthlog.Selection, readsAnchor bool,
) (int64, error) {
	var recordSize int64
	var anchorCheck Task
	defer anchorCheck.Stop()
	hasAnchor := false
	if position := s.State.getLatestPosition(); readsAnchor {
		anchorCheck.Start(ctx, func(ctx context.Context) (err error) {
			recordSize, hasAnchor, err = s.readSizeAndAnchor(ctx, position)
			return err
		})
	}
	if err := s.loadRoot(ctx, selection); err != nil {
		return 0, err
	}
	err := anchorCheck.Wait(ctx)
	s.view.pending.hasAnchor = hasAnchor
	s.view.pending.selection.AllPacks = s.IsSweepCheap() // for ListCheckedPacks
	return recordSize, err
}

// RenewPendingLoad repeats a BeginLoad that is so old that the record may have grown far beyond its checkpoint.
func (s *Server) RenewPendingLoad(ctx context.Context) error {
	if s.view.pending == nil || !s.mayAdvanceCheckpoint() {
		return nil
	}
	return s.loadRoot(ctx, s.view.pending.selection)
}

// readSizeAndAnchor returns the size of the length record, and whether it has the anchor of position.
func (s *Server) readSizeAndAnchor(
	ctx context.Context, position lengthlog.Position,
) (size int64, hasAnchor bool, err error) {
	var group errgroup.Group
	group.Go(func() error {
		info, err := s.Client.Stat(ctx, LengthsPath)
		size = info.Size
		return IgnoreAbsence(err)
	})
	group.Go(func() (err error) {
		hasAnchor, err = s.readAnchor(ctx, position)
		return err
	})
	err = group.Wait()
	return size, hasAnchor, err
}

// MatchesState follows a BeginLoad that has returned recordSize. It reports whether the checkpoint root and the
// anchor agree with ServerState, and show no loss on this server or on the other one, whose ServerState is peer.
func (s *Server) MatchesState(recordSize int64, peer *ServerState) bool {
	base, summary := s.view.base, s.GetSummary()
	tailLength := recordSize - summary.Position.Offset
	if !s.view.pending.hasAnchor || s.view.pending.hasSyncFailure || tailLength < 0 || tailLength >= ReadWindow {
		return false
	}
	if base.Checkpoint == nil {
		return true
	}
	hasLoss := summary.IsStale() || summary.DamageOffset != 0 || summary.PeerStaleEpoch >= peer.SavedPosition.Epoch
	return base.Server == s.view.format.Server && summary.Position.Epoch == s.State.Durable.Epoch && !hasLoss
}

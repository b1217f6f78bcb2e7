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
	// remembered is the latest position in Memory, and hasAnchor is set once the record has shown its anchor.
	remembered lengthlog.Position
	hasAnchor  bool
	witness    lengthlog.Position
}

// Load reads the server's state, in two round trips, and checks it against Memory. It prefetches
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
	if len(selection.Packs) == 0 && s.Memory.Durable.Offset > checkpoint.getSummary().Position.Offset {
		selection.Packs = s.Memory.listPackIDs() // the tail probably has entries of this client, which name them
	}
	s.view.pending = &pendingLoad{
		selection: selection, remembered: s.Memory.getLatestPosition(), witness: decodeWitness(witness, format.Server),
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
	// After an error, Resolve and CheckPosition repeat these requests.
	group.Go(func() { _ = s.loadBuckets(ctx, &checkpoint, pending.selection) })
	if !pending.hasAnchor && s.view.replay.CheckPosition(pending.remembered) == lengthlog.BeforeBase {
		group.Go(func() { pending.hasAnchor, _ = s.readAnchor(ctx, pending.remembered) })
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
		err = s.replaceCheckpoint(ctx, false)
	}
	if err := s.checkRecords(ctx, err); err != nil {
		return err
	}
	if !pending.hasAnchor || s.view.replay.CheckPosition(pending.remembered) != lengthlog.BeforeBase {
		if err := s.CheckPosition(ctx, pending.remembered); err != nil {
			return err
		}
	}
	if s.view.replay.CheckPosition(pending.witness) == lengthlog.Mismatched {
		if err := s.CheckPosition(ctx, pending.witness); err != nil {
			return err
		}
	}
	if s.Memory.Durable.Epoch == s.GetSummary().Position.Epoch {
		s.view.durableCount = s.view.replay.CountRecordsBefore(s.Memory.Durable.Offset)
	}
	s.view.checkedPosition, s.view.witness = pending.remembered, pending.witness
	s.advanceDurable(lengthlog.ID{})
	if latency := s.Client.GetTiming().MinLatency; latency > s.Memory.Latency*3/2 || latency < s.Memory.Latency/2 {
		s.Memory.Latency = latency
	}
	s.Memory.Format = format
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

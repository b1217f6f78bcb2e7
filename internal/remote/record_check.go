package remote

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// The digests of a checkpoint reveal corruption, but anybody with write access can compute them. Only a replay from
// offset 0 shows that a checkpoint has the state that the record gives (I7).

// AreTablesEqual reports whether first and second have the same refs and packs. It ignores the offsets of entries,
// which change if the first of their two copies is corrupted.
func AreTablesEqual(first, second lengthlog.Tables) bool {
	isEqualRef := func(a, b lengthlog.Ref) bool { return a.Head == b.Head && a.Slice == b.Slice && a.Token == b.Token }
	isEqualPack := func(a, b lengthlog.Pack) bool {
		return a.Lengths == b.Lengths && a.Epoch == b.Epoch && (a.SealOffset == 0) == (b.SealOffset == 0)
	}
	return maps.EqualFunc(first.Refs, second.Refs, isEqualRef) && maps.EqualFunc(first.Packs, second.Packs, isEqualPack)
}

// CheckWholeRecord replays the record from offset 0, and reports whether a client without a checkpoint would find
// a loss. Otherwise it replaces the checkpoints if their state is not that of the replay.
func (s *Server) CheckWholeRecord(ctx context.Context) (isCorrupt bool, err error) {
	selection := lengthlog.Selection{AllRefs: true, AllPacks: true}
	stored, err := s.ResolveDurablePrefix(ctx, selection)
	if err != nil {
		return false, err
	}
	previous := s.view
	var replayed ResolvedState
	if err = s.ReloadWithoutCheckpoint(ctx); err == nil {
		replayed, err = s.ResolveDurablePrefix(ctx, selection)
	}
	isSamePrefix := s.GetDurableSummary().Position.Hash == previous.getDurableSummary().Position.Hash
	if err == nil && isSamePrefix && !AreTablesEqual(stored.Tables, replayed.Tables) {
		s.Warnf("the checkpoint contradicts %q, and is replaced", LengthsPath)
		return false, s.replaceAllCheckpoints(ctx)
	}
	s.view = previous
	if loss := (*LossError)(nil); errors.As(err, &loss) && !loss.IsVisibleToAll {
		return true, nil
	}
	return false, err
}

// ReloadWithoutCheckpoint is replayFromStart, and also returns a *LossError if the replayed state shows a loss.
func (s *Server) ReloadWithoutCheckpoint(ctx context.Context) error {
	if err := s.replayFromStart(ctx); err != nil {
		return err
	}
	return s.checkFeaturesAndSummary(ctx)
}

func (s *Server) replaceAllCheckpoints(ctx context.Context) error {
	names, err := s.listCheckpoints(ctx)
	if err != nil {
		return err
	}
	if s.IsStale() { // the checkpoints of earlier epochs may have heads that the record has lost
		names = slices.DeleteFunc(names, s.isOfEarlierEpoch)
	}
	paths := []string{latestCheckpointPath}
	for _, name := range names {
		paths = append(paths, BucketsDirectory+"/"+name)
	}
	if err := ForEach(ctx, paths, s.Client.Delete); err != nil {
		return err
	}
	return s.writeCheckpoint(ctx)
}

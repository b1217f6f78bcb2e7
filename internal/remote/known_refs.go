package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// HasEntry reports whether the loaded record has, in its current epoch, the entry behind known.
func (s *Server) HasEntry(ctx context.Context, known KnownRef) (bool, error) {
	switch {
	case known.Epoch != s.GetSummary().Position.Epoch:
		return false, nil
	case known.IsDurable():
		return true, nil // Load has checked Memory.Durable
	case known.End > s.view.replay.Base.Position.Offset:
		return !s.HasVanished(known.Ref), nil
	}
	frame, err := s.readLengths(ctx, known.Start, known.End-known.Start)
	return lengthlog.HasNonce(frame, known.Token), err
}

// CheckKnownRef returns a *LossError if the server no longer has the slice of Memory.Refs[name]. That holds
// even if the ref's entry was only provisional: a power loss can remove such an entry, but its slice was
// durable first (I3), and only a sealed pack is truncated (I2).
func (s *Server) CheckKnownRef(ctx context.Context, name string) error {
	known := s.Memory.Refs[name]
	if known.Epoch != s.GetSummary().Position.Epoch {
		return nil
	}
	if hasEntry, err := s.HasEntry(ctx, known); hasEntry || err != nil {
		return err
	}
	info, err := s.Client.Stat(ctx, getIndexPath(known.Slice.Pack))
	if err := ignoreAbsence(err); err != nil || info.Size >= known.Slice.GetTableOffset() {
		return err
	}

	// The record is read after the size, because a seal precedes its truncation.
	if err := s.Refresh(ctx); err != nil {
		return err
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{Packs: []lengthlog.ID{known.Slice.Pack}})
	position := s.GetSummary().Position
	if err != nil || position.Epoch != known.Epoch || state.Packs[known.Slice.Pack].IsSealed(position) {
		return err
	}
	loss := newLossError("%q no longer has commit %s of %q", getIndexPath(known.Slice.Pack), known.Head, name)
	loss.Epoch = known.Epoch
	return loss
}

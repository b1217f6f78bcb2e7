package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// HasEntry reports whether the loaded record has, in its current epoch, the entry that set known.
func (s *Server) HasEntry(ctx context.Context, known KnownRef) (bool, error) {
	switch {
	case known.Epoch != s.GetSummary().Position.Epoch:
		return false, nil
	case known.IsDurable():
		return true, nil // Load has checked ServerState.Durable
	case known.End > s.view.replay.Base.Position.Offset:
		return !s.IsEntryLost(known.Ref), nil
	}
	frame, err := s.ReadLengths(ctx, known.Start, known.End-known.Start)
	return lengthlog.HasNonce(frame, known.Token), err
}

// CheckKnownRef returns a *LossError if the server no longer has the slice of ServerState.Refs[name]. That holds
// even if the ref's entry was only provisional: a power loss can remove such an entry, but its slice was
// durable first (I3), and only a sealed pack is truncated (I2).
func (s *Server) CheckKnownRef(ctx context.Context, name string) error {
	known := s.State.Refs[name]
	if known.Epoch != s.GetSummary().Position.Epoch {
		return nil
	}
	if hasEntry, err := s.HasEntry(ctx, known); hasEntry || err != nil {
		return err
	}
	info, err := s.Client.Stat(ctx, GetIndexPath(known.Slice.Pack))
	if err := IgnoreAbsence(err); err != nil || info.Size >= known.Slice.GetTableOffset() {
		return err
	}

	// The record is read after the size, because a seal precedes its truncation.
	if err := s.Refresh(ctx); err != nil {
		return err
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{Packs: []lengthlog.ID{known.Slice.Pack}})
	if err != nil || state.position.Epoch != known.Epoch || state.IsPackSealed(known.Slice.Pack) {
		return err
	}
	loss := NewLossError("%q no longer has commit %s of %q", GetIndexPath(known.Slice.Pack), known.Head, name)
	loss.Epoch = known.Epoch
	return loss
}

// IsEntryLost reports whether the entry that set ref, which an earlier read showed, is now absent.
func (s *Server) IsEntryLost(ref lengthlog.Ref) bool {
	count := s.view.replay.CountRecordsBefore(ref.End)
	return ref.End > s.view.replay.Base.Position.Offset && (count == 0 || s.view.replay.Records[count-1].Nonce != ref.Token)
}

// IsReportedDurable reports whether this client or another one has verified that ref's entry is durable. peer
// is the peer position in the other server's record, or zero.
func (s *Server) IsReportedDurable(ref lengthlog.Ref, peer lengthlog.Position) bool {
	covers := func(position lengthlog.Position) bool {
		return position.Epoch == s.GetSummary().Position.Epoch && ref.End <= position.Offset &&
			s.view.replay.CheckPosition(position) == lengthlog.Matched
	}
	isCovered := s.IsDurable(ref) || covers(s.GetSummary().Quoted) || covers(s.view.witness) || covers(peer)
	return isCovered && !s.IsEntryLost(ref)
}

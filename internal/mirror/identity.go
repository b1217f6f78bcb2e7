package mirror

import (
	"cmp"
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// checkPair fails if the formats that two servers have shown, in this session or earlier, are not those
// of one pair.
func checkPair(first, second *Member) error {
	err := findPairMismatch(first, second)
	if err == nil {
		return nil
	}
	for _, m := range []*Member{first, second} {
		if m.isNew {
			*m.State = remote.ServerState{} // otherwise a corrected URL would be expected to have this identity
		}
	}
	return err
}

func findPairMismatch(first, second *Member) error {
	for _, m := range []*Member{first, second} {
		if m.getKnownFormat().Count == 1 {
			return backend.NewSingleServerError(m.URL)
		}
		isOtherServer := errors.Is(m.GetError(), failure.ErrInvalid) || remote.IsUnavailable(m.GetError())
		if m.State.IsFormatAssumed && m.GetFormat().IsZero() && isOtherServer {
			return failure.Errorf(failure.ErrInvalid, "%s", m.GetError().Error())
		}
	}
	one, other := first.getKnownFormat(), second.getKnownFormat()
	isSameServer := one.Index == other.Index && !first.HasAssumedIndex() && !second.HasAssumedIndex()
	if one.IsZero() || other.IsZero() || (one.Repository == other.Repository && !isSameServer) {
		return nil
	}
	return failure.Errorf(failure.ErrInvalid, "%s and %s are not the two servers of one pair; "+
		"create a pair with `bkv remote init URL URL`, or add them as separate remotes", first.URL, second.URL)
}

// exchangeStates exchanges the two ServerStates if each URL has shown the server of the other's, and reports whether it has. That
// follows the restore of a backup on the other machine.
func (s *Session) exchangeStates() bool {
	for _, m := range s.Members {
		hasOtherIndex := errors.Is(m.GetError(), remote.ErrOtherServer) && errors.Is(m.GetError(), failure.ErrInvalid)
		if peer := s.GetPeer(m); peer == nil || !hasOtherIndex || !peer.State.Format.IsSameServer(m.State.Format.GetPeerFormat()) {
			return false
		}
	}
	first, second := s.Members[0].State, s.Members[1].State
	*first, *second = *second, *first
	first.IsProbed, second.IsProbed = second.IsProbed, first.IsProbed // the probe concerns the URL
	for _, m := range s.Members {
		m.SetError(failure.Errorf(failure.ErrUnreachable, "it now holds the other server of the pair; run the command again"))
		if m.savedState = nil; s.config.Files == nil {
			continue
		}
		if err := writeStateDurably(s.config.Files, m.fileName, m.State); err != nil {
			m.Warnf("cannot store its state: %v", err)
		}
	}
	return true
}

// loadMembers loads the usable servers, and again after exchangeStates.
func (s *Session) loadMembers(ctx context.Context, selection lengthlog.Selection) {
	load := func(ctx context.Context, m *Member) error { return m.Load(ctx, selection) }
	if s.RunAll(ctx, load); s.exchangeStates() {
		s.ClearErrors()
		s.RunAll(ctx, load)
	}
}

// MayBeOfOtherPair reports whether m is new in this session, and has not yet been compared with the other server.
func (m *Member) MayBeOfOtherPair() bool { return m.isNew && !m.wasCompared }

func (m *Member) getKnownFormat() remote.Format { return cmp.Or(m.GetFormat(), m.State.Format) }

// IsUninitialized reports whether every server answers that it has no format file.
func (s *Session) IsUninitialized(ctx context.Context) bool {
	for _, m := range s.Members {
		if _, err := m.ReadFormat(ctx); !remote.IsUninitialized(err) {
			return false
		}
	}
	return true
}

package mirror

import (
	"cmp"
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// LoadedServer is a server of a session, with the reason why it cannot be used, if there is one.
type LoadedServer struct {
	Server *remote.Server
	Err    error
}

// LoadServers begins an operation that also deals with servers that have lost data. It reads every
// server, and checks the two of a pair against each other. It writes nothing to a server.
func (s *Session) LoadServers(ctx context.Context, selection lengthlog.Selection) ([]LoadedServer, error) {
	s.ClearErrors()
	s.loadMembers(ctx, selection)
	if err := cmp.Or(s.checkPeers(ctx, s.RunOn), context.Cause(ctx)); err != nil {
		return nil, err
	}
	s.setLossFlags()
	var servers []LoadedServer
	hasRemote := false
	for _, m := range s.Members {
		err := m.GetError()
		isUnknown := remote.IsUninitialized(err) && m.State.Format.IsZero()
		hasRemote = hasRemote || err == nil || (remote.IsLoss(err) && !isUnknown)
		servers = append(servers, LoadedServer{m.Server, err})
	}
	if !hasRemote {
		return nil, s.GetFailure(ctx)
	}
	return servers, nil
}

// ListServers returns the session's servers in the order of their URLs.
func (s *Session) ListServers() (servers []*remote.Server) {
	for _, m := range s.Members {
		servers = append(servers, m.Server)
	}
	return servers
}

// FindOtherHead returns the head of the fetched ref name on a usable server where that is not commit. The
// head is zero if that server lacks the ref.
func (s *Session) FindOtherHead(name string, commit object.Hash) (head object.Hash, found bool) {
	for _, m := range s.ListUsable() {
		if known := m.State.Refs[name]; known.Head != commit {
			return known.Head, true
		}
	}
	return object.Hash{}, false
}

// DeleteKnownHeads removes heads from ServerState, so that a fetch no longer expects the servers to have them.
func (s *Session) DeleteKnownHeads(heads []remote.Head) {
	for _, m := range s.Members {
		for _, head := range heads {
			delete(m.State.Refs, head.Name)
		}
	}
	s.SaveStates()
}

// RequireReplayForTruncation calls that method on each server.
func (s *Session) RequireReplayForTruncation() {
	for _, m := range s.Members {
		m.RequireReplayForTruncation()
	}
}

// RecordPositions adds to ServerState the durable positions that other, a session that stores no ServerState, has
// reached.
func (s *Session) RecordPositions(other *Session) {
	for _, m := range s.Members {
		for _, source := range other.Members {
			if source.URL == m.URL && m.State.Format.IsZero() && source.wasCompared {
				m.State.Format = source.GetFormat()
			}
			// A server that was refused for its format has the positions of another record.
			hasKnownFormat := !m.State.Format.IsZero() && m.State.AcceptsFormat(source.GetFormat())
			if source.URL == m.URL && hasKnownFormat {
				m.State.Witnessed = lengthlog.SelectLater(m.State.Witnessed, source.GetDurableSummary().Position)
			}
		}
	}
	s.SaveStates()
}

// Problem is corruption on one server.
type Problem struct {
	URL string
	remote.Problem
}

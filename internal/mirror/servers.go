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
// server, and checks the two of a pair against each other. It writes nothing.
func (s *Session) LoadServers(ctx context.Context, selection lengthlog.Selection) ([]LoadedServer, error) {
	s.clearErrors()
	s.runAll(ctx, func(ctx context.Context, m *member) error { return m.Load(ctx, selection) })
	if err := cmp.Or(s.checkPeers(ctx, s.runOn), context.Cause(ctx)); err != nil {
		return nil, err
	}
	var servers []LoadedServer
	hasRemote := false
	for _, m := range s.members {
		err := m.getError()
		isUnknown := remote.IsUninitialized(err) && m.Memory.Format.IsZero()
		hasRemote = hasRemote || err == nil || (remote.IsLoss(err) && !isUnknown)
		servers = append(servers, LoadedServer{m.Server, err})
	}
	if !hasRemote {
		return nil, s.getFailure(ctx)
	}
	return servers, nil
}

// ListServers returns the session's servers in the order of their URLs.
func (s *Session) ListServers() (servers []*remote.Server) {
	for _, m := range s.members {
		servers = append(servers, m.Server)
	}
	return servers
}

// GetLocal returns the session's repository.
func (s *Session) GetLocal() remote.Local { return s.local }

// FlagLosses sets the stale flag of each server that the last operation found to have lost data.
func (s *Session) FlagLosses(ctx context.Context) { s.markLosses(ctx) }

// FindOtherHead returns the head of the fetched ref name on a usable server where that is not commit. The
// head is zero if that server lacks the ref.
func (s *Session) FindOtherHead(name string, commit object.Hash) (head object.Hash, found bool) {
	for _, m := range s.listUsable() {
		if known := m.Memory.Refs[name]; known.Head != commit {
			return known.Head, true
		}
	}
	return object.Hash{}, false
}

// DeleteKnownHeads removes heads from Memory, so that a fetch no longer expects the servers to have them.
func (s *Session) DeleteKnownHeads(heads []remote.Head) {
	for _, m := range s.members {
		for _, head := range heads {
			delete(m.Memory.Refs, head.Name)
		}
	}
	s.saveMemories()
}

// RequireReplayForTruncation calls that method on each server.
func (s *Session) RequireReplayForTruncation() {
	for _, m := range s.members {
		m.RequireReplayForTruncation()
	}
}

// RecordPositions adds to Memory the durable positions that other, a session that stores no Memory, has reached.
func (s *Session) RecordPositions(other *Session) {
	for _, m := range s.members {
		for _, source := range other.members {
			// A server that was refused for its format has the positions of another record.
			hasKnownFormat := !m.Memory.Format.IsZero() && source.GetFormat() == m.Memory.Format
			if source.URL == m.URL && hasKnownFormat {
				m.Memory.Witnessed = lengthlog.SelectLater(m.Memory.Witnessed, source.GetDurableSummary().Position)
			}
		}
	}
	s.saveMemories()
}

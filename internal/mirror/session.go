package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Config describes a session.
type Config struct {
	// URLs are one server, or the two of a pair in any order.
	URLs        []string
	Environment remote.Environment
	// Local is the repository. Its SaveState is set by Open. Listing needs none.
	Local remote.Local
	// Files, if not nil, keeps ServerState between sessions, in files whose names begin with Name.
	Files Files
	Name  string
	// AllowPartial makes CheckReadComplete accept a read of one server of a pair.
	AllowPartial bool
}

// Session is one operation, or a few in sequence, on a remote. Sessions that write the same Files
// under the same Name must not overlap.
type Session struct {
	// Members are the servers, in the order of Config.URLs. The slice is read-only.
	Members []*Member
	// Local is the repository.
	Local remote.Local
	// Replicate, if not nil, runs one maintenance step in another session, which copies the pushes that a server has missed.
	// hasMore is set if the step has reached its deadline with work left.
	Replicate func(ctx context.Context, ignoresLease bool) (hasMore bool, err error)

	config Config
	// maintenanceNeed accumulates until TakeMaintenanceNeed.
	maintenanceNeed *MaintenanceNeed
	mayMaintain     bool
}

// Member is a server of a session, with its failure in the current operation.
type Member struct {
	*remote.Server
	fileName   string
	savedState []byte
	// isNew is set if no earlier session has seen the server.
	isNew bool
	// wasCompared is set once the current operation has loaded the server and found no loss of data.
	wasCompared bool
	// knownLossFlag is the content of the loss flag that the session has read in Open, or has written since.
	knownLossFlag []byte
	// appliedUnconfirmed is the encoding that Open has applied to State, and unsavedUnconfirmed what the session has added.
	appliedUnconfirmed []byte
	unsavedUnconfirmed unconfirmedRefs
	// failure, once set, excludes the server from the rest of the operation.
	failure atomic.Pointer[error]
}

// GetError returns the error that has made m unusable in the current operation, or nil. It is safe for concurrent use.
func (m *Member) GetError() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// SetError makes m unusable for the rest of the operation, unless err is nil. It is safe for concurrent use.
func (m *Member) SetError(err error) {
	if err != nil {
		err = fmt.Errorf("%s: %w", m.URL, err)
		m.failure.Store(&err)
	}
}

// WasCompared reports whether the current operation has loaded m and found no loss of data.
func (m *Member) WasCompared() bool { return m.wasCompared }

// ClearError makes m usable again. It is safe for concurrent use.
func (m *Member) ClearError() { m.failure.Store(nil) }

// Open returns a session. It does not contact the servers.
func Open(config Config) (*Session, error) {
	if err := (backend.Config{URLs: config.URLs, Environment: config.Environment}).Validate(); err != nil {
		return nil, err
	}
	s := &Session{config: config, Local: config.Local, maintenanceNeed: &MaintenanceNeed{}}
	s.Local.SaveState = func(server *remote.Server) error {
		return s.saveState(s.Members[slices.IndexFunc(s.Members, func(m *Member) bool { return m.Server == server })])
	}
	for index, url := range config.URLs {
		m := &Member{fileName: getStateFileName(config.Name, url)}
		state, encoded, err := readState(config.Files, m.fileName, getIndexedFileName(config.Name, index))
		if err == nil {
			m.savedState, m.isNew = encoded, state.Format.IsZero()
			m.Server, err = remote.NewServer(url, state, config.Environment)
		}
		if err != nil {
			s.Close()
			return nil, err
		}
		s.loadUnconfirmedRefs(m)
		s.loadSyncFailure(m)
		m.knownLossFlag = readLossFlag(config.Files, m.fileName)
		s.Members = append(s.Members, m)
	}
	s.connectPeers()
	return s, nil
}

// Fork returns a session that shares the servers and the MaintenanceNeed of s, and writes no local file. The caller
// must set its Local, and must not close it.
func (s *Session) Fork() *Session {
	return &Session{Members: s.Members, Replicate: s.Replicate, maintenanceNeed: s.maintenanceNeed}
}

// ForkReader returns a session with its own views and errors on the connections of s, for reads that must not affect the
// operation of s. An unreachable server stays unusable. The session writes no local file, and must not be closed.
func (s *Session) ForkReader() *Session {
	fork := &Session{Local: s.Local, maintenanceNeed: &MaintenanceNeed{}}
	for _, m := range s.Members {
		state := *m.State
		state.Buckets = maps.Clone(state.Buckets)
		forked := &Member{Server: m.ForkSession(&state)}
		if errors.Is(m.GetError(), failure.ErrUnreachable) {
			forked.failure.Store(m.failure.Load())
		}
		fork.Members = append(fork.Members, forked)
	}
	return fork
}

// GetURLs returns Config.URLs, which is read-only.
func (s *Session) GetURLs() []string { return s.config.URLs }

// Close stores the evidence of a data loss, also in a read-only session, and closes the connections.
func (s *Session) Close() {
	for _, m := range s.Members {
		if err := s.saveLossEvidence(m); err != nil {
			m.Warnf("%v", err)
		}
		m.Close()
	}
}

// GetCounters returns the totals of all servers.
func (s *Session) GetCounters() (total remote.Counters) {
	for _, m := range s.Members {
		total.Add(m.GetCounters())
	}
	return total
}

// ListUsable returns the servers that have not failed, in commit order once they are loaded.
func (s *Session) ListUsable() []*Member {
	usable := slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return m.GetError() != nil })
	slices.SortStableFunc(usable, func(a, b *Member) int { return cmp.Compare(a.State.Format.Index, b.State.Format.Index) })
	return usable
}

// GetPeer returns the other server, or nil.
func (s *Session) GetPeer(m *Member) *Member {
	for _, other := range s.Members {
		if other != m {
			return other
		}
	}
	return nil
}

// RunAll runs step on every usable server at once. A server whose step fails becomes unusable.
func (s *Session) RunAll(ctx context.Context, step func(context.Context, *Member) error) {
	s.RunOn(ctx, s.ListUsable(), step)
}

// RunOn is RunAll for the given members.
func (s *Session) RunOn(ctx context.Context, members []*Member, step func(context.Context, *Member) error) {
	var group sync.WaitGroup
	for _, m := range members {
		group.Go(func() {
			err := s.RunMonitored(ctx, m, step)
			if errors.Is(err, reliable.ErrAbsentOnServer) && !errors.Is(err, failure.ErrCorrupt) && !m.GetFormat().IsZero() {
				err = &remote.LossError{Cause: err, IsVisibleToAll: true} // its disk was replaced during the step
			}
			m.SetError(err)
		})
	}
	group.Wait()
}

// ClearErrors lets a new operation try every server again.
func (s *Session) ClearErrors() { s.ClearErrorsExcept(nil) }

// ClearErrorsExcept is ClearErrors, except that a server whose error matches kept stays unusable.
func (s *Session) ClearErrorsExcept(kept error) {
	for _, m := range s.Members {
		if !errors.Is(m.GetError(), kept) {
			m.ClearError()
		}
		m.wasCompared = false
	}
}

// GetFailure returns the error of an operation that no server completed.
func (s *Session) GetFailure(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	var decisive error
	message, isNew := "", true
	for _, m := range s.Members {
		err := m.GetError()
		if err == nil {
			continue
		}
		isNew = isNew && remote.IsUninitialized(err) && m.State.Format.IsZero()
		if message != "" {
			message += "; "
		}
		if message += err.Error(); decisive == nil || errors.Is(decisive, failure.ErrUnreachable) {
			decisive = err
		}
	}
	if isNew {
		failed := s.Members[max(0, slices.IndexFunc(s.Members, func(m *Member) bool { return m.GetError() != nil }))]
		return failure.Errorf(failure.ErrInvalid, "%s holds no remote; check the URL, create one with `bkv remote init`, "+
			"or run `bkv repair` in an existing clone if the server's disk was replaced", failed.URL)
	}
	return failure.Errorf(decisive, "%s", message)
}

// warnOfFailures emits a warning for each server that has failed in the current operation.
func (s *Session) warnOfFailures() {
	for _, m := range s.Members {
		if err := m.GetError(); err != nil {
			m.Warnf("not used: %v", errors.Unwrap(err))
		}
	}
}

// IsEveryServerUsable reports whether the session has every server of the remote, and none has failed.
func (s *Session) IsEveryServerUsable() bool {
	usable := s.ListUsable()
	return len(usable) > 0 && len(usable) == usable[0].GetFormat().Count
}

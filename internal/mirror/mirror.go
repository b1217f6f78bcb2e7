// Package mirror runs the protocol of package remote on all servers of a remote: one, or a mirrored
// pair. It writes to both, reads from either, and compares them to notice a loss (I8, I9).
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Config describes a session.
type Config struct {
	// URLs are one server, or the two of a pair in any order.
	URLs        []string
	Environment remote.Environment
	// Local is the repository. Its SaveMemory is set by Open. Listing needs none.
	Local remote.Local
	// Files, if not nil, keeps Memory between sessions, in files whose names begin with Name.
	Files Files
	Name  string
	// AllowPartial makes CheckReadComplete accept a read of one server of a pair.
	AllowPartial bool
}

// Session is one operation, or a few in sequence, on a remote. Sessions that write the same Files
// under the same Name must not overlap.
type Session struct {
	config  Config
	local   remote.Local
	members []*member
	// maintenanceNeed accumulates until TakeMaintenanceNeed.
	maintenanceNeed MaintenanceNeed
	mayMaintain     bool
}

type member struct {
	*remote.Server
	fileName    string
	savedMemory []byte
	// isNew is set if no earlier session has seen the server.
	isNew bool
	// wasCompared is set once the current operation has loaded the server and found no loss of data.
	wasCompared bool
	// failure, once set, excludes the server from the rest of the operation.
	failure atomic.Pointer[error]
}

func (m *member) getError() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (m *member) setError(err error) {
	if err != nil {
		err = fmt.Errorf("%s: %w", m.URL, err)
		m.failure.Store(&err)
	}
}

// Open returns a session. It does not contact the servers.
func Open(config Config) (*Session, error) {
	if count := len(config.URLs); count < 1 || count > 2 || (count == 2 && config.URLs[0] == config.URLs[1]) {
		return nil, failure.Errorf(failure.ErrInvalid, "a remote has one URL, or two different ones")
	}
	if config.Environment.LockTimeout < 0 || config.Environment.RetryTimeout < 0 {
		return nil, failure.Errorf(failure.ErrInvalid, "LockTimeout and RetryTimeout must not be negative")
	}
	s := &Session{config: config, local: config.Local}
	s.local.SaveMemory = func(server *remote.Server) error {
		return s.saveMemory(s.members[slices.IndexFunc(s.members, func(m *member) bool { return m.Server == server })])
	}
	for index, url := range config.URLs {
		m := &member{fileName: getMemoryFileName(config.Name, url)}
		memory, encoded, err := readMemory(config.Files, m.fileName, getIndexedFileName(config.Name, index))
		if err == nil {
			m.savedMemory, m.isNew = encoded, memory.Format.IsZero()
			m.Server, err = remote.NewServer(url, memory, config.Environment)
		}
		if err != nil {
			s.Close()
			return nil, err
		}
		s.members = append(s.members, m)
	}
	s.connectPeers()
	return s, nil
}

// Close closes the connections.
func (s *Session) Close() {
	for _, m := range s.members {
		m.Close()
	}
}

// GetCounters returns the totals of all servers.
func (s *Session) GetCounters() (total remote.Counters) {
	for _, m := range s.members {
		total.Add(m.GetCounters())
	}
	return total
}

// listUsable returns the servers that have not failed, in commit order once they are loaded.
func (s *Session) listUsable() []*member {
	usable := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.getError() != nil })
	slices.SortStableFunc(usable, func(a, b *member) int { return cmp.Compare(a.Memory.Format.Index, b.Memory.Format.Index) })
	return usable
}

// getPeer returns the other server, or nil.
func (s *Session) getPeer(m *member) *member {
	for _, other := range s.members {
		if other != m {
			return other
		}
	}
	return nil
}

// runAll runs step on every usable server at once. A server whose step fails becomes unusable.
func (s *Session) runAll(ctx context.Context, step func(context.Context, *member) error) {
	s.runOn(ctx, s.listUsable(), step)
}

func (s *Session) runOn(ctx context.Context, members []*member, step func(context.Context, *member) error) {
	var group sync.WaitGroup
	for _, m := range members {
		group.Go(func() {
			err := s.runMonitored(ctx, m, step)
			if errors.Is(err, reliable.ErrAbsentOnServer) && !errors.Is(err, failure.ErrCorrupt) && !m.GetFormat().IsZero() {
				err = &remote.LossError{Cause: err, IsEvident: true} // its disk was replaced during the step
			}
			m.setError(err)
		})
	}
	group.Wait()
}

// clearErrors lets a new operation try every server again.
func (s *Session) clearErrors() {
	for _, m := range s.members {
		m.failure.Store(nil)
		m.wasCompared = false
	}
}

// getFailure returns the error of an operation that no server completed.
func (s *Session) getFailure(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	var decisive error
	message, isNew := "", true
	for _, m := range s.members {
		err := m.getError()
		if err == nil {
			continue
		}
		isNew = isNew && remote.IsUninitialized(err) && m.Memory.Format.IsZero()
		if message != "" {
			message += "; "
		}
		if message += err.Error(); decisive == nil || errors.Is(decisive, failure.ErrUnreachable) {
			decisive = err
		}
	}
	if isNew {
		failed := s.members[max(0, slices.IndexFunc(s.members, func(m *member) bool { return m.getError() != nil }))]
		return failure.Errorf(failure.ErrInvalid, "%s holds no remote; check the URL, create one with `bkv remote init`, "+
			"or run `bkv repair` in an existing clone if the server's disk was replaced", failed.URL)
	}
	return failure.Errorf(decisive, "%s", message)
}

// warnOfFailures reports the servers that an operation did without.
func (s *Session) warnOfFailures() {
	for _, m := range s.members {
		if err := m.getError(); err != nil {
			m.Warnf("not used: %v", errors.Unwrap(err))
		}
	}
}

// Package replica is the client's session with the servers of a remote. It knows which servers are members
// in service, reads and moves refs on each, and notices a server that has lost data. It knows no commit: packages above it
// decide what a ref may move to, and upload the slices first. docs/format/remote.md gives the rules.
//
// Every use is an operation. A push takes three round trips:
//
//	s.RunOperation(ctx, func(ctx context.Context) error {
//		s.Refresh(ctx, step)      // 1: step calls TakeBase, and uploads concurrently
//		s.RunOn(ctx, first, step) // 2: step calls Commit
//		s.RunOn(ctx, second, step) // 3: step calls Commit
//		s.CheckLosses(ctx)
//		s.SendWitness(ref, positions)
//	})
//
// A read of heads is ReadRefs, any downloads, CheckLosses, and after the operation CheckReadComplete.
//
// The members and their commit order are fixed for an attempt at an operation: a call that finds others returns ErrChanged, unless it is
// the admission. So a member that has been usable keeps its index. A member can become unusable at any time, so a caller that needs a usable
// one keeps the result of one ListUsable, or calls GetPrimary.
//
// The methods of a Member are safe for concurrent use, and belong into a step, where the server's failure is detected.
// Those of a Session are for the operation's goroutine, unless their comment says otherwise.
package replica

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Session runs operations on one remote, one at a time.
type Session struct {
	// Config has an Environment with defaults.
	Config backend.Config
	// Members are in the order of Config.URLs.
	Members []*Member
	// State is stored with the members' state.
	State State
	*Random
	// MergedOfferCount counts the offers that the session has merged as a leader, until maintenance has considered them.
	MergedOfferCount atomic.Int64
	// SeenChangeCount is raised after each change of a member's seen moves.
	SeenChangeCount atomic.Int64
	// ListKnownRefs, if not nil, returns the refs that a member names outside the directories of its records.
	ListKnownRefs func(context.Context, *Member) ([]commitlog.RefID, error)

	counters *counters
	// stored is the content of the state file, and storedServers are its servers, also those of other URLs.
	stored            []byte
	storedServers     []serverState
	storedFindings    []finding
	storedSnapshot    commitlog.Snapshot
	storedTagCount    int
	durableSnapshotID codec.ID
	former            formerServer
	forbidsFlags      bool
	// ignoresMoveNotices is set by IgnoreMoveNotices.
	ignoresMoveNotices   bool
	hasIgnoredMoveNotice atomic.Bool
	// attempt has the background requests of the current attempt at an operation, and writes those that outlive it.
	attempt, writes *taskGroup

	// mutex guards the fields below, and the unexported fields of each Member.
	mutex sync.Mutex
	// snapshot is the newest one that counts.
	snapshot commitlog.Snapshot
	// order is the result of getOrder, or 0.
	order int64
	// pastTime is the result of SettleClocks: a Unix time that has passed, or 0.
	pastTime atomic.Int64
}

// endpoint is the server at one URL, with what this clone knows about it.
type endpoint struct {
	URL    string
	Client *reliable.Client
	// Random is separate for each member, so that a simulation does not depend on the order of their goroutines.
	Random *Random

	session *Session
	ranges  packstore.RangeCache
	reserve reserveState
	// probeTurn is held during the probe. Unlike a mutex, it lets a cancelled step stop waiting.
	probeTurn chan struct{}
	// hasOnlyFormat is set if the last search for the store directory has found the format file of a remote, and no snapshot.
	hasOnlyFormat atomic.Bool
	serverState
}

// ServerFiles names, reads and writes the files of a server, whether or not that is in service.
type ServerFiles struct{ *endpoint }

// Member is the server at one URL. It may be out of service, or no member of the snapshot.
type Member struct {
	endpoint
	Files        ServerFiles
	witnessCount atomic.Int64
	// failure excludes the server from the rest of the operation, and staleness says why the snapshots exclude it.
	failure, staleness error
	// isUnreadable is set by a failure that is no refusal of a write.
	isUnreadable bool
	// finding is a loss that this clone has found in the member's epoch, and refutedFinding the last one that a read has ended.
	finding, refutedFinding *finding
	// isRefreshed is set once the current operation has read the member's snapshot.
	isRefreshed bool
	// exclusion is set if the store directory has the identity of a member, and is not that member.
	exclusion error
	// hasRolledBack is set if a stale member has lost an append of this session's repair.
	hasRolledBack bool
	// outdatedCheck was running when the epoch changed, so its positions may be those of the earlier one.
	outdatedCheck *lossCheck
	clock         *clockReading
	stateModTime  time.Time
	// lastFileTime is that of the last reading of the server's clock, which may be less precise than clock.
	lastFileTime time.Time
	check        *lossCheck
	// stateEnd is zero until the session has read "state", or has confirmed its size.
	stateEnd StateEnd
	// presumption is set from Session.PresumeUnchanged until the next read of "state".
	presumption *StateEnd
}

func newMember(session *Session, url string, state serverState) *Member {
	m := &Member{endpoint: endpoint{URL: url, session: session, probeTurn: make(chan struct{}, 1), serverState: state}}
	m.Files = ServerFiles{&m.endpoint}
	return m
}

// Open returns a session. It reads config.Files, and contacts no server.
func Open(config backend.Config) (_ *Session, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Environment = config.Environment.WithDefaults()
	s, err := loadSession(config)
	if err != nil {
		return nil, err
	}
	s.counters, s.writes = &counters{}, newTaskGroup(context.Background())
	if s.Random, err = newRandom(config.Environment.Random); err != nil {
		return nil, err
	}
	for index, m := range s.Members {
		if m.Random, err = newRandom(config.Environment.Random); err == nil {
			m.Client, err = config.Environment.NewClient(m.URL, m.latency, m.Random.DrawDuration)
		}
		if err != nil {
			s.Members = s.Members[:index]
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Fork returns a session on the connections and counters of s, for operations that run beside those of s. It starts with what s
// knows of the servers, has an empty State, stores nothing, and must not be closed. Fork is safe for concurrent use.
func (s *Session) Fork() *Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fork := &Session{Config: s.Config, State: newState(), Random: s.Random, counters: s.counters, writes: s.writes, snapshot: s.snapshot}
	fork.storedFindings, fork.ListKnownRefs = s.storedFindings, s.ListKnownRefs
	fork.Config.IsExclusive, fork.forbidsFlags, fork.ignoresMoveNotices = false, s.forbidsFlags, s.ignoresMoveNotices
	for _, m := range s.Members {
		copied := newMember(fork, m.URL, m.clone())
		copied.Client, copied.Random, copied.isUnreadable = m.Client, m.Random, m.isUnreadable
		copied.failure, copied.staleness, copied.finding, copied.refutedFinding = m.failure, m.staleness, m.finding, m.refutedFinding
		fork.Members = append(fork.Members, copied)
	}
	return fork
}

// Close implements backend.Session.
func (s *Session) Close() {
	s.finishWrites()
	for _, m := range s.Members {
		_ = m.Client.Close() // no result depends on it
	}
}

// GetURLs implements backend.Session.
func (s *Session) GetURLs() []string { return s.Config.URLs }

// GetSnapshot returns the newest snapshot, which is read-only. It is zero while no server is known. It changes only when an
// operation begins or restarts, or updates it. GetSnapshot is safe for concurrent use.
func (s *Session) GetSnapshot() commitlog.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshot
}

// ListUsable returns the members without an error, in commit order. It is safe for concurrent use.
func (s *Session) ListUsable() []*Member {
	usable := slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return m.GetError() != nil })
	slices.SortStableFunc(usable, func(a, b *Member) int { return a.GetIndex() - b.GetIndex() })
	return usable
}

// GetPrimary returns the first usable member, or else the first of Members, so that a concurrent failure cannot leave the caller without one.
func (s *Session) GetPrimary() *Member { return append(s.ListUsable(), s.Members[0])[0] }

// ListReachable returns the members that have not failed and have a store directory, including those that are out of service.
func (s *Session) ListReachable() []*Member {
	return slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return m.HasFailed() || m.Files.GetDirectory() == "" })
}

// GetPeer returns the other member, or nil if only one URL was given.
func (m *Member) GetPeer() *Member {
	if index := slices.IndexFunc(m.session.Members, func(other *Member) bool { return other != m }); index >= 0 {
		return m.session.Members[index]
	}
	return nil
}

// GetIndex returns the position of m in commit order, or -1 if the snapshot does not name it.
func (m *Member) GetIndex() int { return m.session.GetSnapshot().FindMember(m.Files.GetDirectory()) }

// GetMembership returns what the snapshot says about m, or zero.
func (m *Member) GetMembership() commitlog.Membership {
	defer m.Files.lock()()
	return m.getMembership()
}

func (m *Member) getMembership() commitlog.Membership {
	if index := m.session.snapshot.FindMember(m.directory); index >= 0 {
		return m.session.snapshot.Members[index]
	}
	return commitlog.Membership{}
}

// GetDirectory returns the name of the store directory. It is empty until an operation of this clone has found one.
func (m *ServerFiles) GetDirectory() string {
	defer m.lock()()
	return m.directory
}

// GetPath returns the path of a file in the store directory.
func (m *ServerFiles) GetPath(name string) string { return path.Join(m.GetDirectory(), name) }

// GetPacks returns the packs in the store directory.
func (m *ServerFiles) GetPacks() packstore.Store {
	return packstore.Store{Client: m.Client, Directory: m.GetDirectory(), DurableDirectory: m.getDurableDirectory(packstore.PackDirectory), Ranges: &m.ranges}
}

// Warnf reports a problem of m that does not make the operation fail.
func (m *ServerFiles) Warnf(format string, args ...any) {
	m.session.Config.Environment.OnWarning(m.URL + ": " + fmt.Sprintf(format, args...))
}

func (m *ServerFiles) lock() (unlock func()) {
	m.session.mutex.Lock()
	return m.session.mutex.Unlock
}

type counters struct{ objectCount, dataBytes, excludedBytes atomic.Int64 }

// RecordSent adds uploaded records to the counters. Like the other methods of the counters, it is safe for concurrent use.
func (s *Session) RecordSent(objectCount int, byteCount int64) {
	s.counters.objectCount.Add(int64(objectCount))
	s.counters.dataBytes.Add(byteCount)
}

// RecordReceived adds downloaded records to the counters. Every other byte that is read counts as an index byte.
func (s *Session) RecordReceived(objectCount int, byteCount int64) {
	s.RecordSent(objectCount, byteCount)
	s.RecordHashed(byteCount)
}

// RecordHashed excludes bytes that were read only to be hashed from the index bytes.
func (s *Session) RecordHashed(byteCount int64) { s.counters.excludedBytes.Add(byteCount) }

// GetCounters implements backend.Session.
func (s *Session) GetCounters() backend.Counters {
	total := backend.Counters{
		ObjectCount: s.counters.objectCount.Load(), DataBytes: s.counters.dataBytes.Load(), IndexBytes: -s.counters.excludedBytes.Load(),
	}
	for _, m := range s.Members {
		counters := m.Client.GetCounters()
		total.Add(backend.Counters{IndexBytes: counters.ReceivedBytes, RequestCount: counters.Requests, RetryCount: counters.Retries})
	}
	return total
}

// Random is a generator that Environment.Random has seeded. It is safe for concurrent use.
type Random struct {
	mutex  sync.Mutex
	source *rand.ChaCha8
}

func newRandom(seeds io.Reader) (*Random, error) {
	var seed [32]byte
	if _, err := io.ReadFull(seeds, seed[:]); err != nil {
		return nil, fmt.Errorf("read a random seed: %w", err)
	}
	return &Random{source: rand.NewChaCha8(seed)}, nil
}

func (r *Random) fill(data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = r.source.Read(data) // it cannot fail
}

// GenerateID returns a random ID or nonce.
func (r *Random) GenerateID() (id codec.ID) {
	r.fill(id[:])
	return id
}

// DrawDuration returns a random duration in [0, limit).
func (r *Random) DrawDuration(limit time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Duration(r.source.Uint64() % uint64(max(limit, 1)))
}

// taskGroup is a set of goroutines with a common context.
type taskGroup struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func newTaskGroup(ctx context.Context) *taskGroup {
	group := &taskGroup{}
	group.ctx, group.cancel = context.WithCancel(ctx)
	return group
}

func (g *taskGroup) stop() {
	g.cancel()
	g.Wait()
}

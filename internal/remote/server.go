// Package remote implements the protocol with one file server: reading its state, push, fetch,
// rollback and maintenance. docs/format.md describes the layout, and docs/architecture.md the invariants
// I1 to I9 that comments here refer to.
package remote

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Paths on a server.
const (
	formatPath       = "format"
	lengthsPath      = "lengths"
	reservePath      = "reserve"
	packsDirectory   = "packs"
	locksDirectory   = "locks"
	bucketsDirectory = "buckets"
)

func getDataPath(pack lengthlog.ID) string  { return packsDirectory + "/" + pack.String() + ".data" }
func getIndexPath(pack lengthlog.ID) string { return packsDirectory + "/" + pack.String() + ".index" }

// Defaults of Environment.
const (
	DefaultLockTimeout  = 60 * time.Second
	DefaultRetryTimeout = 30 * time.Second

	DefaultCheckpointInterval = 5 << 10
)

// Environment is everything that the protocol takes from outside. Only Dial is required.
type Environment struct {
	// Dial opens the transport for a URL, which must call onReceive as transport.Options describes.
	Dial func(url string, onReceive func(byteCount int)) (transport.Transport, error)
	// GetProbe returns the check that a URL's storage must pass before the first write, or nil.
	GetProbe func(url string) Probe
	// IsSerial, if not nil, reports whether all requests to a URL share one connection.
	IsSerial func(url string) bool
	// Random seeds every nonce, ID and delay. The default is crypto/rand.Reader.
	Random io.Reader
	// Now is the client's clock. It dates entries, and gives the age of offers. No invariant depends on it.
	Now func() time.Time
	// Author names this client in the audit log.
	Author string

	LockTimeout  time.Duration
	RetryTimeout time.Duration
	Sizes        Sizes

	// OnProgress, if not nil, is called concurrently as bytes are planned and transferred.
	OnProgress func(transferredBytes, plannedBytes int64)
	// NeedsEarlyTotal makes a push count its bytes ahead of the upload, at the cost of a second walk.
	NeedsEarlyTotal bool
	// OnWarning, if not nil, receives problems that did not make an operation fail.
	OnWarning func(message string)
}

// Sizes are thresholds in bytes. A zero field selects the default; tests choose small ones.
type Sizes struct {
	// Part is the size at which an upload is split into another slice.
	Part int
	// Pack is the data length at which a client starts another pack.
	Pack int64
	// CheckpointInterval is the growth of the length record after which maintenance is due.
	CheckpointInterval int64
	// EagerHistory is the history that a lazy fetch reads before it defers the rest. Each branch adds a twelfth.
	EagerHistory int64
	// Reserve is the length of the reserve file.
	Reserve int
}

func (e Environment) applyDefaults() Environment {
	if e.Random == nil {
		e.Random = rand.Reader
	}
	if e.Now == nil {
		e.Now = time.Now
	}
	if e.OnProgress == nil {
		e.OnProgress = func(int64, int64) {}
	}
	if e.OnWarning == nil {
		e.OnWarning = func(string) {}
	}
	e.LockTimeout = cmp.Or(e.LockTimeout, DefaultLockTimeout)
	e.RetryTimeout = cmp.Or(e.RetryTimeout, DefaultRetryTimeout)
	e.Sizes.Part = cmp.Or(e.Sizes.Part, 2<<20)
	e.Sizes.Pack = cmp.Or(e.Sizes.Pack, 1<<30)
	e.Sizes.CheckpointInterval = cmp.Or(e.Sizes.CheckpointInterval, DefaultCheckpointInterval)
	e.Sizes.EagerHistory = cmp.Or(e.Sizes.EagerHistory, 96<<10)
	e.Sizes.Reserve = cmp.Or(e.Sizes.Reserve, reserveSize)
	return e
}

// Server is a session with one server. Its methods must be called one at a time, except for those
// that say otherwise.
type Server struct {
	URL string
	// Memory is what this client keeps about the server between sessions.
	Memory *Memory
	// Client is safe for concurrent use.
	Client *reliable.Client
	// NoteOnPeer, if not nil, calls NotePeerPosition on the other server of the pair.
	NoteOnPeer func(ctx context.Context, position lengthlog.Position) error
	// Alternative, if not nil, is the other server of the pair, and lets FetchSlices fail with ErrSlowerServer.
	Alternative *Server
	// OfferRules identifies the merge rules of the offers that this session reads and writes. It is zero for the
	// stored rules.
	OfferRules lengthlog.ID

	environment Environment
	view        view
	// isRepairing is set by BeginRepair.
	isRepairing bool
	// copyEpoch is set by PinCopyEpoch, and is 0 outside a repair.
	copyEpoch int64
	// replaysBeforeTruncation is set by RequireReplayForTruncation.
	replaysBeforeTruncation bool

	objectCount, dataBytes, receivedDataBytes atomic.Int64
	// uploadRate is the current value of Memory.UploadRate.
	uploadRate atomic.Int64
	// clockOffset, once observed, is the server's clock minus the client's.
	clockOffset atomic.Pointer[time.Duration]
	// isDiskFull is set once a write of this session has failed for lack of space.
	isDiskFull atomic.Bool
	// undecided is what RollBackAbandoned leaves for RollBackUndecided.
	undecided activityListing

	recentCommits recentCommits

	randomMutex sync.Mutex
	random      *mathrand.ChaCha8
}

// NewServer returns a session that reads and updates memory. It performs no I/O.
func NewServer(url string, memory *Memory, environment Environment) (*Server, error) {
	s := &Server{URL: url, Memory: memory, environment: environment.applyDefaults()}
	var seed [32]byte
	if _, err := io.ReadFull(s.environment.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read a random seed: %w", err)
	}
	s.random = mathrand.NewChaCha8(seed)
	s.uploadRate.Store(max(memory.UploadRate, 0))
	var err error
	s.Client, err = reliable.New(reliable.Config{
		Dial:         func(onReceive func(int)) (transport.Transport, error) { return environment.Dial(url, onReceive) },
		RetryTimeout: s.environment.RetryTimeout,
		Latency:      memory.Latency,
		IsSerial:     environment.IsSerial != nil && environment.IsSerial(url),
		DrawDuration: s.DrawDuration,
	})
	return s, err
}

// forkSession returns a session with its own view and memory, on the connections of s. It must not be
// closed. forkSession is safe for concurrent use.
func (s *Server) forkSession(memory *Memory) *Server {
	var seed [32]byte
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	_, _ = s.random.Read(seed[:]) // ChaCha8 never fails
	random := mathrand.NewChaCha8(seed)
	return &Server{URL: s.URL, Memory: memory, Client: s.Client, environment: s.environment, random: random}
}

// Close ends the session.
func (s *Server) Close() error { return s.Client.Close() }

func (s *Server) drawUint64() uint64 {
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	return s.random.Uint64()
}

// DrawDuration returns a random duration in [0, limit). It is safe for concurrent use.
func (s *Server) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.drawUint64() % uint64(limit))
}

func (s *Server) drawID() (id lengthlog.ID) {
	binary.BigEndian.PutUint64(id[:], s.drawUint64()|1)
	return id
}

// Warnf reports a problem that does not make the operation fail. It is safe for concurrent use.
func (s *Server) Warnf(format string, args ...any) {
	s.environment.OnWarning(s.URL + ": " + fmt.Sprintf(format, args...))
}

// Counters are the totals of a transfer.
type Counters struct {
	// ObjectCount and DataBytes count the records that were sent or received.
	ObjectCount int64 `json:"object_count"`
	DataBytes   int64 `json:"data_bytes"`
	// IndexBytes counts every other byte received.
	IndexBytes   int64 `json:"index_bytes"`
	RequestCount int64 `json:"request_count"`
	RetryCount   int64 `json:"retry_count"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.ObjectCount += other.ObjectCount
	c.DataBytes += other.DataBytes
	c.IndexBytes += other.IndexBytes
	c.RequestCount += other.RequestCount
	c.RetryCount += other.RetryCount
}

// GetCounters returns the session's totals. It is safe for concurrent use.
func (s *Server) GetCounters() Counters {
	counters := s.Client.GetCounters()
	return Counters{
		ObjectCount:  s.objectCount.Load(),
		DataBytes:    s.dataBytes.Load(),
		IndexBytes:   counters.ReceivedBytes - s.receivedDataBytes.Load(),
		RequestCount: counters.Requests,
		RetryCount:   counters.Retries,
	}
}

// Subtract returns the growth of c since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	return Counters{
		ObjectCount:  c.ObjectCount - earlier.ObjectCount,
		DataBytes:    c.DataBytes - earlier.DataBytes,
		IndexBytes:   c.IndexBytes - earlier.IndexBytes,
		RequestCount: c.RequestCount - earlier.RequestCount,
		RetryCount:   c.RetryCount - earlier.RetryCount,
	}
}

// GetSizes returns the session's thresholds.
func (s *Server) GetSizes() Sizes { return s.environment.Sizes }

// ReportProgress adds byteCount to both the planned and the transferred bytes. It is safe for concurrent use.
func (s *Server) ReportProgress(byteCount int64) { s.environment.OnProgress(byteCount, byteCount) }

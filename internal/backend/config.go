package backend

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Config describes a session.
type Config struct {
	// Name identifies the remote in its repository. URLs are one server, or the two of a pair in any order.
	Name        string
	URLs        []string
	Environment Environment
	// Local and Files are zero for a session without a repository. It can create, list, verify and describe a remote.
	Local Local
	Files Files
	// IsExclusive is set if the caller holds the remote's lock, which Fetch, Push and BeginSync require. Any other session runs
	// beside those, and writes to Files only the evidence of a data loss.
	IsExclusive bool
	// AllowPartial makes Session.CheckReadComplete accept a read of one server of a pair.
	AllowPartial bool
}

// Validate returns failure.ErrInvalid unless c has one URL or two different ones, and no negative timeout.
func (c Config) Validate() error {
	if count := len(c.URLs); count < 1 || count > 2 || (count == 2 && c.URLs[0] == c.URLs[1]) {
		return failure.Errorf(failure.ErrInvalid, "a remote has one URL, or two different ones")
	}
	if c.Environment.LockTimeout < 0 || c.Environment.RetryTimeout < 0 {
		return failure.Errorf(failure.ErrInvalid, "LockTimeout and RetryTimeout must not be negative")
	}
	return nil
}

// Files holds a repository's small state files, under flat names that all remotes share.
type Files interface {
	// ReadFile returns fs.ErrNotExist for a missing file, and failure.ErrCorrupt for a corrupt one.
	ReadFile(name string) ([]byte, error)
	// WriteFile replaces a file. Without isDurable, a power loss can leave it corrupt.
	WriteFile(name string, data []byte, isDurable bool) error
}

// Local is the local repository. Unless it is lazy, a commit that Graph contains has its whole closure in Store. If it is
// lazy, such a commit has only its ancestor commits there.
type Local struct {
	Store Store
	Graph *graph.Graph
	// Reader reads from Store and, in a lazy clone, downloads what is absent. It implements DeferredHistory.
	Reader object.Reader
	IsLazy bool
}

// Cache receives downloaded objects. Its Read never downloads. It is safe for concurrent use.
type Cache interface {
	object.Reader
	Has(hash object.Hash) (bool, error)
	// WriteRecord stores a pack record that the caller has verified against hash. A delta record is exempt: it is kept only for
	// ReadDelta, which returns nil if there is none.
	WriteRecord(hash object.Hash, record []byte) error
	ReadDelta(hash object.Hash) []byte
}

// Store is the local object store.
type Store interface {
	Cache
	// AppendRecord appends the standalone pack record of an object to buffer.
	AppendRecord(buffer []byte, hash object.Hash) ([]byte, error)
	// Flush makes the written records durable.
	Flush() error
}

// DeferredHistory is implemented by the Local.Reader of a clone that may have deferred the history of some commits.
type DeferredHistory interface {
	// LacksHistoryUntil reports whether the ancestors of commits lead into deferred history, other than through known.
	// Graph.ListNew would then return commits that known have, up to the whole history.
	LacksHistoryUntil(ctx context.Context, commits, known []object.Hash) (bool, error)
	// EnsureHistoryUntil fetches the deferred history if LacksHistoryUntil returns true.
	EnsureHistoryUntil(ctx context.Context, commits, known []object.Hash) error
}

// Defaults of Environment.
const (
	DefaultLockTimeout  = 60 * time.Second
	DefaultRetryTimeout = 30 * time.Second
)

// Environment is everything that a session takes from outside, so that the simulation can replace it. Only Dial is required.
type Environment struct {
	// Dial opens the transport for a URL, which must call onReceive as transport.Options describes.
	Dial func(url string, onReceive func(byteCount int)) (transport.Transport, error)
	// GetProbe returns the check that a URL's storage must pass before the first write, or nil.
	GetProbe func(url string) Probe
	// IsSerial, if not nil, reports whether all requests to a URL share one connection.
	IsSerial func(url string) bool
	// Random seeds every nonce, ID and delay. The default is crypto/rand.Reader.
	Random io.Reader
	// Now is the client's clock. It dates pushes, and gives the age of offers. No invariant depends on it.
	Now func() time.Time
	// Author names this client in the reflog.
	Author string

	// LockTimeout is how long another client may make no progress before its push is rolled back, and RetryTimeout how long a
	// request is retried without progress.
	LockTimeout  time.Duration
	RetryTimeout time.Duration
	Sizes        Sizes

	// OnProgress, if not nil, is called concurrently with the bytes that were transferred and planned since its last call.
	OnProgress func(transferredBytes, plannedBytes int64)
	// NeedsEarlyTotal makes a push count its bytes ahead of the upload, at the cost of a second walk.
	NeedsEarlyTotal bool
	// OnWarning, if not nil, is called concurrently with problems that did not make an operation fail.
	OnWarning func(message string)
}

// Probe checks, with files in directory, that a server's storage has the semantics of package transport. Unsafe storage is transport.ErrRejected.
type Probe func(ctx context.Context, client *reliable.Client, directory string) error

// Sizes are the thresholds above which a large remote runs other code, in bytes unless a name says otherwise. A threshold may change a
// cost, never an answer. A zero field selects the default; tests choose small ones, and each seed of the simulation draws its own.
type Sizes struct {
	// Part is the size at which an upload is split into another slice.
	Part int
	// Pack is the data length at which a client starts another pack.
	Pack int64
	// EagerHistory is the history that a lazy fetch reads before it defers the rest. Each branch adds a twelfth.
	EagerHistory int64
	// ReadBack is the size of the records from which a push reads older copies back, instead of sending the records whole.
	ReadBack int
	// Reserve is the length of the reserve file.
	Reserve int
	// RollbackReplay is the total size of the records up to which a bounded step walks all moves before a rollback.
	RollbackReplay int64
	// ReturnHash is the bytes of the newest uploads that a stale member hashes before it returns to service beside an intact one.
	ReturnHash int64
	// StatusMoveCount is the number of moves whose slices a status looks for.
	StatusMoveCount int64
	// QuickStatusRefCount is the number of refs above which a quick status samples a quarter of that number.
	QuickStatusRefCount int
	// EveryPassRefCount is the number of refs up to which a complete step also runs the passes that are not due.
	EveryPassRefCount int
	// SweptItemCount is the number of locks and records that adds one lock timeout to the pause between sweeps.
	SweptItemCount int
	// StepNoteCount is the number of unread notes beyond which a step lists the records instead.
	StepNoteCount int
	// StepWitnesses and StatusWitnesses are the ends of the witness file that a bounded step and a status check.
	StepWitnesses, StatusWitnesses int64
	// DirectoryBatchCount is the number of pack directories that are compared at once.
	DirectoryBatchCount int
	// ComparedMoveCount is the number of a ref's common moves that a bounded step compares in a return to service.
	ComparedMoveCount int64
	// WindowMoveCount is the number of moves that a catch-up plans at once.
	WindowMoveCount int
	// FirstWindow is the slices that a bounded catch-up copies before it appends their moves, until it has measured the link.
	FirstWindow int64
	// PreparedRefCount is the most refs that a bounded step fences and checks together in a return to service.
	PreparedRefCount int
	// ScannedMoveCount is the difference in sequences up to which two heads are compared by their records.
	ScannedMoveCount int64
	// WalkMoveCount is the number of moves whose slices a walk visits together.
	WalkMoveCount int
	// InventoryMoveCount is the first batch of an update of the inventory.
	InventoryMoveCount int
	// HashBatch is the first batch of a hash pass.
	HashBatch int64
	// ScrubBytesPerSecond sets the pause after a pass of the scrub: one second for as many bytes of that pass.
	ScrubBytesPerSecond int64
	// CopyWithoutLease is the backlog that a step copies beside the holder of the copy lease.
	CopyWithoutLease int64
	// AncestryObjectCount is the number of objects from which a pair has the ancestry and key indexes.
	AncestryObjectCount int64
	// AncestryLagCount is the number of pushes after which those indexes are updated.
	AncestryLagCount int64
	// AncestryCommitCount is the number of commits that one segment adds to the ancestry index.
	AncestryCommitCount int
	// MarkBatchCount is the number of refs whose marks a bounded step updates between two checks of its limits.
	MarkBatchCount int
	// MaxStepDuration shortens the time limit of each part of a bounded step.
	MaxStepDuration time.Duration
}

// WithDefaults returns e with its timeouts, Random, Now, OnProgress and OnWarning set.
func (e Environment) WithDefaults() Environment {
	e.Random = cmp.Or(e.Random, rand.Reader)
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
	return e
}

// NewClient returns a client for url. It performs no I/O. latency is the shortest time that a request took in an earlier session,
// or 0. drawDuration returns a random duration below its argument, and must be safe for concurrent use.
func (e Environment) NewClient(url string, latency time.Duration, drawDuration func(time.Duration) time.Duration) (*reliable.Client, error) {
	return reliable.New(reliable.Config{
		Dial:         func(onReceive func(int)) (transport.Transport, error) { return e.Dial(url, onReceive) },
		RetryTimeout: cmp.Or(e.RetryTimeout, DefaultRetryTimeout),
		Latency:      latency,
		IsSerial:     e.IsSerial != nil && e.IsSerial(url),
		DrawDuration: drawDuration,
	})
}

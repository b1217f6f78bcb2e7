package lazy

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/store"
)

// downloadFlushSize is the number of downloaded bytes that a killed process may lose.
const downloadFlushSize = 64 << 20

// Remote is a named server, or mirrored pair of servers.
type Remote struct {
	Name string
	URLs []string
}

// Config is what a Store needs from its repository. Another process can change the result of each function.
type Config struct {
	// IsLazy reports whether the repository is a lazy clone. It never changes from true to false.
	IsLazy func() bool
	// ListRemotes returns the remotes, in the order in which a download tries them.
	ListRemotes func() ([]Remote, error)
	// OpenSession returns a session with the named remote that waits for no lock.
	OpenSession func(remoteName string) (backend.Session, error)
	// ReadSeenState returns what the repository has last seen of a remote.
	ReadSeenState func(Remote) (backend.SeenState, error)
	// ListOwnHeads returns the heads in state for which the repository has called DownloadUnsaved.
	ListOwnHeads func(state store.State) []object.Hash
}

// localObjects are the methods of the local store that a Store has too.
type localObjects interface {
	backend.Store
	object.Writer
}

// Store is the local store, which in a lazy clone downloads the objects that it lacks. It is safe for concurrent use.
type Store struct {
	localObjects
	// Local never downloads, and also has the refs.
	Local *store.Store
	// Graph is the commit graph. It reads commits through the Store, so the caller sets it after NewStore.
	Graph *graph.Graph

	config Config
	// lastIsLazy is the last result of IsLazy.
	lastIsLazy     atomic.Pointer[bool]
	unflushedBytes atomic.Int64

	mutex sync.Mutex
	// downloaderSets are the open ones, oldest first. Only the last takes new downloads.
	downloaderSets []*downloaderSet
	// closedCounters are the totals of the closed sessions that have downloaded on demand.
	closedCounters backend.Counters
}

// NewStore returns a Store on local. It performs no I/O.
func NewStore(local *store.Store, config Config) *Store {
	return &Store{localObjects: local, Local: local, config: config}
}

// IsLazy reports whether objects may be absent because they are downloaded on demand.
func (s *Store) IsLazy() bool {
	if last := s.lastIsLazy.Load(); last != nil && *last {
		return true
	}
	isLazy := s.config.IsLazy()
	s.lastIsLazy.Store(&isLazy)
	return isLazy
}

// isProbablyLazy is IsLazy without I/O. After a wrong false, the read that misses corrects it.
func (s *Store) isProbablyLazy() bool {
	if last := s.lastIsLazy.Load(); last != nil {
		return *last
	}
	return s.IsLazy()
}

// hasLosses reports whether even a full clone may lack objects. It then downloads them on demand, as they may have been restored.
func (s *Store) hasLosses() bool { return !s.Graph.GetLosses().IsEmpty() }

type offlineKey struct{}

// WithoutDownloads returns a context under which an absent object is object.ErrMissing.
func WithoutDownloads(ctx context.Context) context.Context {
	return context.WithValue(ctx, offlineKey{}, true)
}

// IsWithoutDownloads reports whether ctx descends from a result of WithoutDownloads.
func IsWithoutDownloads(ctx context.Context) bool { return ctx.Value(offlineKey{}) != nil }

// Read implements object.Reader.
func (s *Store) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := s.Local.Read(ctx, hash)
	if !errors.Is(err, object.ErrMissing) || (!s.IsLazy() && !s.hasLosses()) {
		return kind, body, err
	}
	if err := s.Prefetch(ctx, []object.Hash{hash}); err != nil {
		return 0, nil, err
	}
	return s.Local.Read(ctx, hash)
}

// Prefetch implements object.Reader.
func (s *Store) Prefetch(ctx context.Context, hashes []object.Hash) error {
	if len(hashes) == 0 || ctx.Value(offlineKey{}) != nil || (!s.isProbablyLazy() && !s.hasLosses()) {
		return nil
	}
	absent, err := objectwalk.ListAbsent(s, hashes)
	if err != nil || len(absent) == 0 {
		return err
	}
	return s.retryAfterRemoteChange(func() error { return s.downloadFromAnyRemote(ctx, absent, true) })
}

// downloadFromAnyRemote fails only as a new process would, if mayRenew is set.
func (s *Store) downloadFromAnyRemote(ctx context.Context, absent []object.Hash, mayRenew bool) error {
	set, err := s.acquireDownloaders()
	if err != nil {
		return err
	}
	defer s.releaseDownloaders(set)
	var firstErr error
	firstIndex := int(set.firstIndex.Load())
	for offset := range set.downloaders {
		index := (firstIndex + offset) % len(set.downloaders)
		if err = set.getDownloader(ctx, index).Prefetch(ctx, absent); err == nil {
			set.firstIndex.Store(int64(index))
			return nil
		}
		// While one remote is unreachable, its absence from another proves nothing. A URL that holds no remote has no object.
		isEmpty := errors.Is(err, failure.ErrInvalid)
		if firstErr == nil || errors.Is(firstErr, failure.ErrInvalid) || (errors.Is(firstErr, object.ErrMissing) && !isEmpty) {
			firstErr = err
		}
	}
	if mayRenew && ctx.Err() == nil && s.renewOutdatedSessions(ctx, set) {
		return s.downloadFromAnyRemote(ctx, absent, false)
	} else if errors.Is(firstErr, failure.ErrUnreachable) {
		return fmt.Errorf("%w; for offline use of a lazy clone, run `bkv fetch --prefix PREFIX` beforehand", firstErr)
	}
	return firstErr
}

// WriteRecord stores a downloaded object.
func (s *Store) WriteRecord(hash object.Hash, record []byte) error {
	if err := s.Local.WriteRecord(hash, record); err != nil {
		return err
	}
	if size := s.unflushedBytes.Add(int64(len(record))); size >= downloadFlushSize && s.unflushedBytes.CompareAndSwap(size, 1) {
		return s.Flush()
	}
	return nil
}

// downloadCache is the backend.Cache of a Store.
type downloadCache struct{ *Store }

// Read implements object.Reader, without a download.
func (c downloadCache) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	return c.Local.Read(ctx, hash)
}

package bkv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
)

// downloadFlushSize is the number of downloaded bytes that a killed process may lose.
const downloadFlushSize = 64 << 20

// lazyObjects is the store, which in a lazy clone downloads the objects that it lacks.
type lazyObjects struct {
	*store.Store
	repository *Repository
	// lastIsLazy is the last result of isLazy. Another process can turn it from false to true.
	lastIsLazy     atomic.Pointer[bool]
	unflushedBytes atomic.Int64

	mutex       sync.Mutex
	sessions    []*mirror.Session
	downloaders []*mirror.Downloader
	// closedCounters are the totals of the sessions that fetched history.
	closedCounters TransferCounters
}

// newObjectAccess returns the reader and writer that all of the repository's objects go through.
func (r *Repository) newObjectAccess() object.ReadWriter {
	return &lazyObjects{Store: r.store, repository: r}
}

func (r *Repository) getLazyObjects() *lazyObjects { return r.objects.(*lazyObjects) }

// isLazy reports whether objects may be absent because they are downloaded on demand.
func (r *Repository) isLazy() bool {
	objects := r.getLazyObjects()
	if last := objects.lastIsLazy.Load(); last != nil && *last {
		return true
	}
	config, _ := r.readConfig() // the caller's next read of the store reports the error
	objects.lastIsLazy.Store(&config.IsLazy)
	return config.IsLazy
}

// isProbablyLazy is isLazy without I/O. After a wrong false, the read that misses corrects it.
func (o *lazyObjects) isProbablyLazy() bool {
	if last := o.lastIsLazy.Load(); last != nil {
		return *last
	}
	return o.repository.isLazy()
}

type offlineKey struct{}

// withoutDownloads returns a context under which an absent object is object.ErrMissing.
func withoutDownloads(ctx context.Context) context.Context {
	return context.WithValue(ctx, offlineKey{}, true)
}

// Read implements object.Reader.
func (o *lazyObjects) Read(ctx context.Context, hash Hash) (object.Kind, []byte, error) {
	kind, body, err := o.Store.Read(ctx, hash)
	if !errors.Is(err, object.ErrMissing) || !o.repository.isLazy() {
		return kind, body, err
	}
	if err := o.Prefetch(ctx, []Hash{hash}); err != nil {
		return 0, nil, err
	}
	return o.Store.Read(ctx, hash)
}

// Prefetch implements object.Reader.
func (o *lazyObjects) Prefetch(ctx context.Context, hashes []Hash) error {
	if len(hashes) == 0 || ctx.Value(offlineKey{}) != nil || !o.isProbablyLazy() {
		return nil
	}
	absent, err := mirror.ListAbsent(o, hashes)
	if err != nil || len(absent) == 0 {
		return err
	}
	downloaders, err := o.getDownloaders()
	if err != nil {
		return err
	}
	var firstErr error
	for _, downloader := range downloaders {
		if err = downloader.Prefetch(ctx, absent); err == nil {
			return nil
		}
		// While one remote is unreachable, its absence from another proves nothing.
		if firstErr == nil || errors.Is(firstErr, object.ErrMissing) {
			firstErr = err
		}
	}
	if errors.Is(firstErr, ErrUnreachable) {
		return fmt.Errorf("%w; for offline use of a lazy clone, run `bkv fetch --prefix PREFIX` beforehand", firstErr)
	}
	return firstErr
}

// WriteRecord stores a downloaded object.
func (o *lazyObjects) WriteRecord(hash Hash, record []byte) error {
	if err := o.Store.WriteRecord(hash, record); err != nil {
		return err
	}
	if size := o.unflushedBytes.Add(int64(len(record))); size >= downloadFlushSize && o.unflushedBytes.CompareAndSwap(size, 1) {
		return o.Flush()
	}
	return nil
}

func (o *lazyObjects) getDownloaders() ([]*mirror.Downloader, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.downloaders != nil {
		return o.downloaders, nil
	}
	remotes, err := o.repository.ListRemotes()
	if err != nil {
		return nil, err
	}
	var downloaders []*mirror.Downloader
	for _, target := range remotes {
		session, err := o.repository.openReadOnlySession(target.Name)
		if err != nil {
			return nil, err
		}
		o.sessions, downloaders = append(o.sessions, session), append(downloaders, session.NewDownloader(o))
	}
	o.downloaders = downloaders
	return downloaders, nil
}

// forgetRemotes makes later downloads use the current list of remotes.
func (o *lazyObjects) forgetRemotes() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.downloaders = nil
}

func (o *lazyObjects) getCounters() TransferCounters {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	total := o.closedCounters
	for _, session := range o.sessions {
		total.Add(session.GetCounters())
	}
	return total
}

func (o *lazyObjects) addCounters(counters TransferCounters) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closedCounters.Add(counters)
}

// indexCommits adds durable commits to the commit graph, unless some of their history is deferred.
// The graph is derived data, so a failure only slows later queries.
func (r *Repository) indexCommits(ctx context.Context, heads ...Hash) {
	// A killed process can leave a commit visible but unsynced, and a fetch skips what the graph has.
	if r.store.Flush() == nil {
		_ = r.graph.Add(withoutDownloads(ctx), heads...)
	}
}

// closeRemotes closes the connections to servers, and keeps what was downloaded.
func (r *Repository) closeRemotes() error {
	objects := r.getLazyObjects()
	for _, session := range objects.sessions {
		session.Close()
	}
	if objects.unflushedBytes.Load() > 0 {
		return r.store.Flush()
	}
	return nil
}

package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/fetch"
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

	mutex sync.Mutex
	// downloaderSets are the open ones, oldest first. Only the last takes new downloads.
	downloaderSets []*downloaderSet
	// closedCounters are the totals of the closed sessions that have downloaded on demand.
	closedCounters TransferCounters
}

// downloaderSet has a session and a downloader for each remote of one configuration.
type downloaderSet struct {
	remotes     []Remote
	sessions    []*mirror.Session
	downloaders []*fetch.Downloader
	// referenceCount is the number of downloads in progress.
	referenceCount int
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

type transferDownloaderKey struct{}

// transferDownloader downloads from the remote at urls on the connections of a transfer.
type transferDownloader struct {
	*fetch.Downloader
	urls []string
}

// withOwnDownloads returns a context, valid until t ends, under which a lazy clone downloads from the remote of t on
// the connections of t. Other connections would each need a login.
func (t *transfer) withOwnDownloads(ctx context.Context) context.Context {
	downloader := fetch.NewDownloader(t.Session, t.repository.getLazyObjects())
	return context.WithValue(ctx, transferDownloaderKey{}, transferDownloader{downloader, t.remote.URLs})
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
	absent, err := fetch.ListAbsent(o, hashes)
	if err != nil || len(absent) == 0 {
		return err
	}
	set, err := o.acquireDownloaders()
	if err != nil {
		return err
	}
	defer o.releaseDownloaders(set)
	var firstErr error
	borrowed, isBorrowed := ctx.Value(transferDownloaderKey{}).(transferDownloader)
	for index, downloader := range set.downloaders {
		if isBorrowed && slices.Equal(borrowed.urls, set.remotes[index].URLs) {
			downloader = borrowed.Downloader
		}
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

// acquireDownloaders returns the set for the current remotes, which another process may have changed. The
// caller passes it to releaseDownloaders.
func (o *lazyObjects) acquireDownloaders() (*downloaderSet, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	remotes, err := o.repository.ListRemotes()
	if err != nil {
		return nil, err
	}
	hasSameURLs := func(a, b Remote) bool { return slices.Equal(a.URLs, b.URLs) }
	if len(o.downloaderSets) == 0 || !slices.EqualFunc(o.getCurrentSet().remotes, remotes, hasSameURLs) {
		set := &downloaderSet{remotes: remotes}
		if set.sessions, err = o.repository.openReadOnlySessions(remotes); err != nil {
			return nil, err
		}
		for _, session := range set.sessions {
			set.downloaders = append(set.downloaders, fetch.NewDownloader(session, o))
		}
		o.downloaderSets = append(o.downloaderSets, set)
	}
	o.getCurrentSet().referenceCount++
	return o.getCurrentSet(), nil
}

func (o *lazyObjects) getCurrentSet() *downloaderSet {
	return o.downloaderSets[len(o.downloaderSets)-1]
}

// releaseDownloaders ends one use of released, and closes the unused sets of earlier configurations.
func (o *lazyObjects) releaseDownloaders(released *downloaderSet) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	released.referenceCount--
	var open []*downloaderSet
	for _, set := range o.downloaderSets {
		if set.referenceCount > 0 || set == o.getCurrentSet() {
			open = append(open, set)
		} else {
			o.closedCounters.Add(closeSessions(set.sessions))
		}
	}
	o.downloaderSets = open
}

// openReadOnlySessions is openReadOnlySession for each of remotes.
func (r *Repository) openReadOnlySessions(remotes []Remote) (sessions []*mirror.Session, err error) {
	for _, target := range remotes {
		session, err := r.openReadOnlySession(target.Name)
		if err != nil {
			closeSessions(sessions)
			return nil, err
		}
		sessions = append(sessions, session)
	}
	return sessions, nil
}

// closeSessions closes sessions, and returns the sum of their counters.
func closeSessions(sessions []*mirror.Session) (total TransferCounters) {
	for _, session := range sessions {
		session.Close()
		total.Add(session.GetCounters())
	}
	return total
}

func (o *lazyObjects) getCounters() TransferCounters {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	total := o.closedCounters
	for _, set := range o.downloaderSets {
		for _, session := range set.sessions {
			total.Add(session.GetCounters())
		}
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
	for _, set := range objects.downloaderSets {
		closeSessions(set.sessions)
	}
	if objects.unflushedBytes.Load() > 0 {
		return r.store.Flush()
	}
	return nil
}

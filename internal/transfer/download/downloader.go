package download

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// absentPath is that of the accepted losses in the store directory.
const absentPath = "absent"

// maxAbsentSize bounds the bytes that are read of that file.
const maxAbsentSize = 256 << 20

// Options select what a Downloader reads.
type Options struct {
	// Members are asked in their order. The default is all, in commit order.
	Members []*replica.Member
	// IsOperation makes the downloads a part of the session's current operation. They then skip a server that has failed in it, and
	// make one fail for it.
	IsOperation bool
	// Heads are searched before the seen ones.
	Heads []Target
	// IsStrict restricts lookups to slices that Heads, or an accepted move on one of Members, reach. A pack's index file may list others.
	IsStrict bool
	// SkipsOtherRefs makes an object missing if only an unindexed push of a ref outside the heads has it.
	SkipsOtherRefs bool
	// FindsOnlyCommits skips the parts of an upload that have none.
	FindsOnlyCommits bool
	// IsQuiet suppresses the warnings of corruption.
	IsQuiet bool
	// ReducesCache applies objectindex.Index.ReduceCache, and keeps fewer tables.
	ReducesCache bool
}

// Downloader is a graph.RemoteReader that downloads into a cache what the cache lacks. It is safe for concurrent use. Without
// Options.IsOperation, it may also run beside the operations of its session.
type Downloader struct {
	objectcache.Reader
	session *replica.Session
	options Options

	// connectSlot guards the operations that find the store directories.
	connectSlot  *semaphore.Weighted
	hasRefreshed atomic.Bool

	ancestry ancestryCache
	// largeReads has the storedRecords that readNodesAt does not read again.
	largeReads sync.Map
	// lostObjects has the hashes whose loss is accepted, and which d has searched on every server.
	lostObjects       sync.Map
	hasSearchedLosses atomic.Bool
	// isRestoring is set by DownloadRestored.
	isRestoring bool

	mutex   sync.Mutex
	servers []*server
	finder  *finder
	// isWarned has the URLs whose corruption has been reported.
	isWarned map[string]bool
}

var (
	_ backend.Downloader = (*Downloader)(nil)
	_ graph.RemoteReader = (*Downloader)(nil)
)

// NewDownloader returns a Downloader into cache. It performs no I/O.
func NewDownloader(session *replica.Session, cache backend.Cache, options Options) *Downloader {
	d := &Downloader{session: session, options: options, connectSlot: semaphore.NewWeighted(1), isWarned: map[string]bool{}}
	d.Reader = objectcache.Reader{Cache: cache, Losses: cmp.Or(session.Config.Local.Graph.GetLosses(), loss.NewSet()), Source: d}
	d.finder = d.newFinder()
	d.hasRefreshed.Store(options.IsStrict) // Its caller checks the snapshot itself.
	return d
}

func (d *Downloader) newFinder() *finder {
	listHeads := newHeadCache(d.session, d.options.Heads)
	if d.options.IsStrict {
		listHeads = func() []Target { return d.options.Heads }
	}
	f := newFinder(listHeads, d.session.Config.Local.Store, d.options.IsStrict)
	if f.skipsOtherRefs = d.options.SkipsOtherRefs; d.options.FindsOnlyCommits {
		f.walk.IsNeeded = func(t Target) bool { return !t.IsPart() || t.Address.CommitLength > 0 }
	}
	if d.options.ReducesCache {
		f.locationLimit /= 2
	}
	f.addCommitLinks(d.options.Heads)
	return f
}

// IsOutdated reports whether a new Downloader of a new session would start with other heads or store directories.
func (d *Downloader) IsOutdated() bool { return d.session.IsStateOutdated() }

// NewGraph returns a commit graph in memory that reads from d, and starts with the clone's.
func (d *Downloader) NewGraph() *graph.Graph {
	if local := d.session.Config.Local.Graph; local != nil {
		return local.Fork(d)
	}
	return graph.New(d).WithLosses(d.Losses)
}

// start returns the state for one task. It finds the store directories if no server has one.
func (d *Downloader) start(ctx context.Context) (*Reader, *finder, error) {
	d.mutex.Lock()
	if d.servers == nil && d.options.IsOperation {
		d.servers = d.selectServers(d.session)
	} else if d.servers == nil {
		d.servers = d.selectServers(d.session.Fork())
	}
	servers := d.servers
	d.mutex.Unlock()
	if len(servers) == 0 { // The last usable member has failed before the caller has listed Options.Members.
		return nil, nil, d.session.GetFailure(ctx)
	} else if !slices.ContainsFunc(servers, func(s *server) bool { return s.member.Files.GetDirectory() != "" }) {
		if _, err := d.refreshServers(ctx, servers); err != nil {
			return nil, nil, err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.finder.isFull.Load() {
		d.finder = d.newFinder()
	}
	r := newReader(d.session, d.servers)
	r.isOperation = d.options.IsOperation
	return r, d.finder, nil
}

// selectServers returns the members of session, which is d.session or a fork, that correspond to Options.Members.
func (d *Downloader) selectServers(session *replica.Session) []*server {
	members := slices.SortedStableFunc(slices.Values(session.Members), func(a, b *replica.Member) int { return a.GetIndex() - b.GetIndex() })
	if d.options.Members != nil {
		members = sliceutil.Map(d.options.Members, func(m *replica.Member) *replica.Member {
			return session.Members[slices.Index(session.GetURLs(), m.URL)]
		})
	}
	servers := newServers(members)
	for _, s := range servers {
		s.index.reducesCache = d.options.ReducesCache
	}
	return servers
}

// refreshServers replaces previous if a store directory or an epoch has changed, as after a restore, and reports whether d has other servers now.
func (d *Downloader) refreshServers(ctx context.Context, previous []*server) (hasChanged bool, err error) {
	if err := d.connectSlot.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer d.connectSlot.Release(1)
	if !slices.Contains(previous, d.servers[0]) {
		return true, nil
	}
	fork := d.session.Fork()
	run := fork.RunOperation
	if d.options.IsOperation {
		run = fork.ContinueOperation
	}
	err = run(ctx, func(ctx context.Context) error { return fork.Refresh(ctx, nil) })
	for _, s := range d.servers {
		m := fork.Members[slices.Index(fork.GetURLs(), s.member.URL)]
		// After a rollback in place, the cached records of the earlier epoch make each read of a record report a loss.
		hasNewEpoch := !d.options.IsOperation && m.GetMembership().Epoch != s.member.GetMembership().Epoch
		hasChanged = hasChanged || ((m.Files.GetDirectory() != s.member.Files.GetDirectory() || hasNewEpoch) && !m.HasFailed())
	}
	if !hasChanged {
		return false, err
	} else if d.options.IsOperation {
		return false, replica.ErrChanged
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.servers, d.finder = d.selectServers(fork), d.newFinder()
	return true, nil
}

// runLookup returns a result of newLookup that it has run. The objects that it leaves missing have no copy on a server that has answered.
func (d *Downloader) runLookup(ctx context.Context, hashes []object.Hash, newLookup func() *lookup) (*lookup, error) {
	for isRetry := false; ; isRetry = true {
		l := newLookup()
		var err error
		if l.reader, l.finder, err = d.start(ctx); err != nil {
			return nil, err
		}
		if isRetry {
			l.finder = d.newFinder()
		}
		if err = l.run(ctx, hashes); isRetry || len(l.missing) == 0 || (err != nil && !errors.Is(err, replica.ErrChanged)) {
			return l, err
		}
		// A full finder has dropped the tables that a concurrent lookup has read.
		needsRetry := l.isFull.Load()
		if failed := l.reader.GetFailure(); errors.Is(failed, replica.ErrChanged) || (failed == nil && (!d.options.IsOperation || !d.hasRefreshed.Swap(true))) {
			hasChanged, err := d.refreshServers(ctx, l.reader.servers)
			if needsRetry = needsRetry || hasChanged; errors.Is(err, replica.ErrChanged) {
				return l, err
			}
		}
		if hashes = l.missing; !needsRetry {
			return l, cmp.Or(context.Cause(ctx), err)
		}
	}
}

// DownloadRecords implements objectcache.Source.
func (d *Downloader) DownloadRecords(ctx context.Context, hashes []object.Hash) error {
	index := slices.IndexFunc(hashes, d.isKnownLost)
	if index < 0 {
		return d.searchRecords(ctx, hashes)
	} else if others := slices.DeleteFunc(slices.Clone(hashes), d.isKnownLost); len(others) > 0 {
		if err := d.searchRecords(ctx, others); err != nil {
			return err
		}
	}
	return objectcache.NewAcceptedLossError(hashes[index])
}

func (d *Downloader) isKnownLost(hash object.Hash) bool {
	_, found := d.lostObjects.Load(hash)
	return found
}

// rememberLosses keeps a short-lived d from searching again for the accepted losses that l has not found. The closure check of a full clone
// would meet the others one by one, so it also searches for all of those together.
func (d *Downloader) rememberLosses(ctx context.Context, l *lookup) {
	if !d.options.IsOperation && !d.isRestoring || l.reader.GetFailure() != nil {
		return
	}
	for _, hash := range l.missing {
		d.lostObjects.Store(hash, nil)
	}
	if local := d.session.Config.Local; !local.IsLazy && d.Cache == local.Store && !d.hasSearchedLosses.Swap(true) {
		_ = d.Prefetch(ctx, d.Losses.ListLostObjects()) // After a failure, each is searched when it is needed.
	}
}

func (d *Downloader) searchRecords(ctx context.Context, hashes []object.Hash) error {
	l, err := d.runLookup(ctx, hashes, func() *lookup { return &lookup{cache: d.Cache, store: d.Cache.WriteRecord} })
	if _, isLocal := errors.AsType[localError](err); isLocal || (err != nil && ctx.Err() != nil) {
		return err
	} else if err == nil && len(l.missing) == 0 {
		d.reportFindings(ctx, l.reader)
		return nil
	} else if err == nil {
		if d.readLosses(ctx, l.reader); len(d.Losses.SelectUnaccepted(l.missing)) == 0 {
			d.rememberLosses(ctx, l)
			return objectcache.NewAcceptedLossError(l.missing[0])
		}
		if err = l.reader.GetFailure(); err == nil && l.reader.getFinding() != nil {
			if err := l.reader.servers[0].member.Files.CheckFeatures(ctx); err != nil {
				return err
			}
		}
		d.reportFindings(ctx, l.reader)
	}
	if err != nil {
		return fmt.Errorf("cannot download data that this clone does not hold: %w", err)
	}
	hash := d.Losses.SelectUnaccepted(l.missing)[0]
	if finding := l.reader.getFinding(); finding != nil {
		return failure.Errorf(failure.ErrNoIntactCopy, "object %s has no intact copy: %w", hash, finding)
	} else if l.hasCorruptCopy {
		return failure.Errorf(failure.ErrNoIntactCopy, "%w: a pack of %s is incomplete; run `bkv repair`", object.NewMissingError(hash), l.reader.servers[0].member.URL)
	}
	return fmt.Errorf("%w on %s; run `bkv verify` on the remote", object.NewMissingError(hash), l.reader.servers[0].member.URL)
}

// ListCopyDownloaders implements objectcache.Source. A slice has the same address on both servers, so one function serves both.
func (d *Downloader) ListCopyDownloaders() []objectcache.CopyDownloader {
	return []objectcache.CopyDownloader{func(ctx context.Context, hashes []object.Hash, store objectcache.StoreFunc) ([]object.Hash, error) {
		l, err := d.runLookup(ctx, hashes, func() *lookup { return &lookup{store: store, needsEveryCopy: true} })
		if err != nil || len(l.missing) == 0 {
			return nil, err
		}
		return l.missing, l.reader.GetFailure()
	}}
}

// readLosses adds the accepted losses of the servers that answer. Without them, a download fails as if none had been accepted.
func (d *Downloader) readLosses(ctx context.Context, r *Reader) {
	for _, s := range r.servers {
		if !hasReadLosses(ctx, r, s) {
			if data := readAbsent(ctx, r, s); d.Losses.Add(loss.DecodeEntries(data)...) == nil {
				s.absentSize.Store(int64(len(data)))
			}
		}
	}
}

// hasReadLosses reports whether the list of s, which only grows, still has the size at which it was added. It can have megabytes, and a walk
// meets each of its objects.
func hasReadLosses(ctx context.Context, r *Reader, s *server) (isUnchanged bool) {
	if size := s.absentSize.Load(); size > 0 {
		_ = r.run(ctx, s, func(ctx context.Context) error {
			info, err := s.member.Client.Stat(ctx, s.member.Files.GetPath(absentPath))
			if isUnchanged = err == nil && info.Size == size; errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	return isUnchanged
}

// readAbsent returns the list of losses of s, or nil if that fails.
func readAbsent(ctx context.Context, r *Reader, s *server) (data []byte) {
	_ = r.run(ctx, s, func(ctx context.Context) error {
		extent, err := s.member.Files.ReadExtent(ctx, s.member.Files.GetPath(absentPath), 0, maxAbsentSize)
		if err == nil {
			data = extent.Data
		}
		return err
	})
	return data
}

// getPartialAddress returns as much of address as the object index has.
func getPartialAddress(address slice.Address) slice.Address {
	return catalog.GetPartialAddress(catalog.GetMarkerLocation(address))
}

// reportFindings stores where r has read corrupt bytes, and warns once of each such server. It omits the slices that a repair has
// replaced, to which links and indexes still lead.
func (d *Downloader) reportFindings(ctx context.Context, r *Reader) {
	r.mutex.Lock()
	findings := slices.Clone(r.findings)
	r.mutex.Unlock()
	if len(findings) == 0 || d.options.IsQuiet {
		return
	}
	for _, s := range r.servers {
		if !slices.ContainsFunc(findings, func(f finding) bool { return f.server == s }) {
			continue
		}
		for line := range bytes.Lines(readAbsent(ctx, r, s)) {
			encoded, isReplaced := bytes.CutPrefix(bytes.TrimSpace(line), []byte("replaced "))
			marker, _ := hex.DecodeString(string(encoded))
			if address, isValid := slice.DecodeMarker(marker); isReplaced && isValid {
				findings = slices.DeleteFunc(findings, func(f finding) bool {
					return f.server == s && getPartialAddress(f.address) == getPartialAddress(address)
				})
			}
		}
	}
	d.session.UpdateCorruptions(sliceutil.Map(findings, func(f finding) replica.Corruption {
		return replica.Corruption{URL: f.server.member.URL, Address: f.address}
	}), nil)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, f := range findings {
		if !d.isWarned[f.server.member.URL] {
			d.isWarned[f.server.member.URL] = true
			f.server.member.Files.Warnf("%v; run `bkv repair`", f.err)
		}
	}
}

package upload

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/reuse"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A dependent is an object that an upload can omit, or send as a delta, only if the server has an intact copy of an older
// object. Reading that copy moves as many bytes as sending the dependent whole, and also takes a lookup. So an upload
// reads only if that saves the servers enough space: Sizes.ReadBack of copied values, or any part of an edited one, which is usually edited again.

const (
	// A dependent is always sent whole if its record is shorter than Sizes.ReadBack over recordSizeDivisor. By default that
	// is 4 KiB, about what the lookup of one more object reads.
	recordSizeDivisor = 32
	// The batches of a read-back double from the first size to the second, so that a short-lived process completes some.
	minReadBatchBytes, maxReadBatchBytes = 1 << 20, 64 << 20
	// maxSetSize bounds an objectSet. Beyond it an object may be stored twice.
	maxSetSize = 1 << 19
	// loadBatchSize is the number of objects that a lazy clone downloads at once to send them on.
	loadBatchSize = 256
)

// shortHash is enough of a hash to identify an object among those of one push.
type shortHash [16]byte

// objectSet holds objects, each with the base of its delta or zero. It forgets them at maxSetSize.
type objectSet map[shortHash]*object.Hash

func (s objectSet) contains(hash object.Hash) bool {
	_, found := s[shortHash(hash[:])]
	return found
}

// containsFor reports whether s has hash, standalone or with a base in replaced.
func (s objectSet) containsFor(hash object.Hash, replaced value.BlobSet) bool {
	base, found := s[shortHash(hash[:])]
	return found && (base == nil || replaced.PermitsBase(*base))
}

func (s objectSet) addObject(hash, base object.Hash) {
	if len(s) >= pipeline.SelectBufferSize(maxSetSize, maxSetSize/16) {
		clear(s)
	}
	if s[shortHash(hash[:])] = nil; !base.IsZero() {
		s[shortHash(hash[:])] = new(base)
	}
}

// unsentObject is an object to send. Its Data is nil, or a delta.
type unsentObject struct {
	slice.Record
	// required, if not zero, makes the object a dependent. If the servers have an intact copy of required, only Data is sent.
	required object.Hash
	// isReused is set if omitting the object needs a reuse path.
	isReused bool
}

func (o unsentObject) getStandalone() unsentObject {
	return unsentObject{Record: slice.Record{Hash: o.Hash, Kind: o.Kind}}
}

// errUnreadablePath makes a step start again without reuse paths.
var errUnreadablePath = errors.New("a server has no intact copy of a member of a reuse path")

// objectSelector selects the records of one step, and passes them to a sliceBuilder.
type objectSelector struct {
	*Uploader
	builder *sliceBuilder
	// finder is nil if the upload must hold every object that its commits add.
	finder *reuse.Finder
	paths  map[codec.ID]reuse.Path
	// needsPaths is set once the upload omits an object by one of paths, and hasDependents once it omits any byte.
	needsPaths, hasDependents bool
	// sent has the objects that the commits add. covered has those, and all others that are sent or read back.
	sent, covered objectSet

	// dependents wait for their read-back. queuedBytes is the size of their standalone records, and flushedBytes that of the earlier ones.
	dependents                []unsentObject
	queuedBytes, flushedBytes int
	// unloaded wait for the download and the check of their records.
	unloaded []unsentObject
}

func (u *Uploader) newSelector(builder *sliceBuilder, usesReusePaths bool) *objectSelector {
	selector := &objectSelector{Uploader: u, builder: builder, paths: map[codec.ID]reuse.Path{}, sent: objectSet{}, covered: objectSet{}}
	if store, isSearchable := u.Local.Store.(reuse.Store); isSearchable && usesReusePaths {
		selector.finder = reuse.NewFinder(store, u.Local.Reader)
	}
	return selector
}

// readBack is listUnreadableOnAny, unless the builder only counts.
func (s *objectSelector) readBack(ctx context.Context, hashes []object.Hash) (unreadable []object.Hash, _ error) {
	if s.builder.counter != nil {
		return nil, nil
	}
	return s.listUnreadableOnAny(ctx, hashes)
}

// addStep adds the found objects of next, and then its commits.
func (s *objectSelector) addStep(ctx context.Context, next *step) error {
	for _, found := range next.found {
		if err := s.send(ctx, unsentObject{Record: slice.Record{Hash: found.Hash, Kind: found.Kind}}); err != nil {
			return err
		}
	}
	return s.addCommits(ctx, next.commits)
}

// addCommits adds what commits add to their parents' trees, the other objects of the values that they change, and then the commits.
func (s *objectSelector) addCommits(ctx context.Context, commits []object.Hash) error {
	if err := prefetchNodes(ctx, s.Local, commits); err != nil {
		return err
	}
	for _, commit := range commits {
		if err := s.addTree(ctx, commit); err != nil {
			return err
		}
	}
	if err := s.flushDependents(ctx); err != nil {
		return err
	}
	if err := s.checkPaths(ctx, commits); err != nil {
		return err
	}
	for _, commit := range commits {
		if err := s.send(ctx, unsentObject{Record: slice.Record{Hash: commit, Kind: object.KindCommit}}); err != nil {
			return err
		}
	}
	return s.flushUnloaded(ctx)
}

// addTree adds the objects of one commit's tree.
func (s *objectSelector) addTree(ctx context.Context, commit object.Hash) (err error) {
	var isReused map[object.Hash]bool
	if s.finder != nil {
		var path reuse.Path
		path, isReused, err = s.finder.FindPath(ctx, commit, func(hash object.Hash) bool { return s.sent.containsFor(hash, nil) })
		if err != nil {
			return err
		} else if len(path) > 0 {
			s.paths[slice.Abbreviate(commit)] = path
		}
	}
	visitInherited := func(hash object.Hash, kind object.Kind) error {
		if s.covered.contains(hash) {
			return nil
		}
		s.covered.addObject(hash, object.Hash{})
		return s.addObject(ctx, unsentObject{slice.Record{Hash: hash, Kind: kind}, hash, isReused[hash]})
	}
	visitAdded := func(hash object.Hash, kind object.Kind, replaced value.BlobSet) error {
		if isReused[hash] {
			s.needsPaths = s.needsPaths || s.covered.contains(hash)
			return visitInherited(hash, kind)
		} else if s.sent.containsFor(hash, replaced) {
			return nil
		}
		next := unsentObject{Record: slice.Record{Hash: hash, Kind: kind}}
		if len(replaced) > 0 {
			// The servers have a base in replaced in the closure of a parent commit.
			delta := s.Local.Store.ReadDelta(hash)
			if base := pack.GetDeltaBase(delta); !base.IsZero() && replaced.PermitsBase(base) {
				next.Data, next.Base = delta, base
			}
		}
		if !s.covered.contains(next.Base) {
			next.required = next.Base
		}
		s.sent.addObject(hash, next.Base)
		s.covered.addObject(hash, object.Hash{})
		return s.addObject(ctx, next)
	}
	return objectwalk.WalkChangedValues(ctx, s.Local.Reader, commit, visitAdded, visitInherited)
}

// addObject sends next, or queues it as a dependent.
func (s *objectSelector) addObject(ctx context.Context, next unsentObject) error {
	if next.required.IsZero() {
		return s.send(ctx, next)
	}
	size := s.Sizes.ReadBack // a clone that lacks an intact record would have to download it anyway
	if record, err := s.Local.Store.AppendRecord(nil, next.Hash); err == nil {
		size = len(record)
	}
	if size < s.Sizes.ReadBack/recordSizeDivisor {
		return s.send(ctx, next.getStandalone())
	}
	s.dependents, s.queuedBytes = append(s.dependents, next), s.queuedBytes+size
	if s.queuedBytes < min(max(s.flushedBytes, minReadBatchBytes), maxReadBatchBytes) {
		return nil
	}
	return s.flushDependents(ctx)
}

// flushDependents omits each dependent, or sends its delta, if every server has returned the required object. It sends the others whole.
func (s *objectSelector) flushDependents(ctx context.Context) error {
	dependents, isReadable := s.dependents, map[object.Hash]bool{}
	s.dependents, s.flushedBytes, s.queuedBytes = nil, s.flushedBytes+s.queuedBytes, 0
	if s.flushedBytes >= s.Sizes.ReadBack || slices.ContainsFunc(dependents, func(next unsentObject) bool { return !next.isReused }) {
		for _, next := range dependents {
			isReadable[next.required] = true
		}
		unreadable, err := s.readBack(ctx, slices.SortedFunc(maps.Keys(isReadable), object.Hash.Compare))
		if err != nil {
			return err
		}
		for _, hash := range unreadable {
			delete(isReadable, hash)
		}
	}
	for _, next := range dependents {
		if !isReadable[next.required] {
			next = next.getStandalone()
		} else if s.hasDependents = true; next.Data == nil {
			s.needsPaths = s.needsPaths || next.isReused
			continue
		}
		if err := s.send(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// checkPaths drops the reuse paths if the upload omits nothing by them. Otherwise it reads back their members, without which
// the closure check of a reader would reject commits.
func (s *objectSelector) checkPaths(ctx context.Context, commits []object.Hash) error {
	if !s.needsPaths {
		clear(s.paths)
	}
	members := map[object.Hash]bool{}
	for _, path := range s.paths {
		for _, member := range path {
			if !s.covered.contains(member) {
				members[member] = true
			}
		}
	}
	for _, commit := range commits {
		delete(members, commit)
	}
	unreadable, err := s.readBack(ctx, slices.SortedFunc(maps.Keys(members), object.Hash.Compare))
	if err == nil && len(unreadable) > 0 {
		return errUnreadablePath
	}
	return err
}

// send passes next to the builder, at the latest during the next flushUnloaded.
func (s *objectSelector) send(ctx context.Context, next unsentObject) error {
	if s.builder.useResumed(next.Hash, next.Base) {
		return nil
	}
	if s.unloaded = append(s.unloaded, next); len(s.unloaded) < loadBatchSize {
		return nil
	}
	return s.flushUnloaded(ctx)
}

func (s *objectSelector) flushUnloaded(ctx context.Context) error {
	batch, hashes := s.unloaded, make([]object.Hash, len(s.unloaded))
	s.unloaded = nil
	for index, next := range batch {
		hashes[index] = next.Hash
	}
	if err := s.Local.Reader.Prefetch(ctx, hashes); err != nil {
		return err
	}
	// The clone may have stored a delta unverified, and may lack an intact base, without which it could not heal a server's copy.
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, next := range batch {
		if next.Data != nil {
			group.Go(func() error {
				if pack.VerifyDelta(ctx, s.Local.Store, next.Data, next.Hash) != nil {
					batch[index] = next.getStandalone()
				}
				return nil
			})
		}
	}
	err := group.Wait()
	for index := 0; err == nil && index < len(batch); index++ {
		record := batch[index].Record
		if record.Data == nil {
			record.Data, err = s.Local.Store.AppendRecord(nil, record.Hash)
		}
		if err == nil {
			err = s.builder.addRecord(ctx, record)
		}
	}
	return err
}

// prefetchNodes downloads the new nodes of those of commits whose trees a lazy clone lacks. Such a clone relays commits to
// another remote, and the ordered walk would wait for one node after another.
func prefetchNodes(ctx context.Context, local backend.Local, commits []object.Hash) error {
	const maxParallelCount = 32
	if !local.IsLazy || len(commits) < 2 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCount)
	for _, hash := range commits {
		group.Go(func() error {
			commit, err := object.ReadCommit(ctx, local.Reader, hash)
			if err != nil || commit.Tree == tree.EmptyRoot {
				return err
			}
			if isStored, err := local.Store.Has(commit.Tree); isStored || err != nil {
				return err
			}
			return objectwalk.WalkCommit(ctx, local.Reader, hash, func(object.Hash, object.Kind) error { return nil })
		})
	}
	if err := group.Wait(); !failure.IsUnavailable(err) { // the ordered walk reports that, if it needs the object
		return err
	}
	return nil
}

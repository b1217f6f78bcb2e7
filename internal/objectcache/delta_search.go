package objectcache

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
)

const (
	// A copySearch has at most searchTargetCount targets, and ends after maxSearchDepth levels of bases. It ignores the
	// deltas beyond a total of maxSearchSize bytes.
	searchTargetCount = 128
	maxSearchDepth    = 1024
	maxSearchSize     = 256 << 20
)

// copySearch is a breadth-first search through every copy of some blobs and of their bases, on every server. It is needed if
// the first copy of a blob is a delta that is wrong, that is part of a cycle, or whose base is lost.
type copySearch struct {
	Reader
	// responsive are the servers that have answered every request, and requestErr is the error of another.
	responsive []CopyDownloader
	requestErr error
	// deltasByBase has the deltas that have not been applied.
	deltasByBase map[object.Hash][]pack.Delta
	byteCount    int
}

func newUndecodableError(hash object.Hash) error {
	return failure.Errorf(failure.ErrCorrupt, "%w: none of its deltas can be decoded; run `bkv repair`", object.NewMissingError(hash))
}

// searchAllCopies stores those of targets that any combination of copies decodes to.
func (r Reader) searchAllCopies(ctx context.Context, targets []object.Hash) error {
	search := copySearch{Reader: r, responsive: r.Source.ListCopyDownloaders()}
	for batch := range slices.Chunk(targets, searchTargetCount) {
		search.deltasByBase, search.byteCount = map[object.Hash][]pack.Delta{}, 0
		if err := search.findTargets(ctx, batch); err != nil {
			return err
		}
	}
	return cmp.Or(context.Cause(ctx), search.requestErr)
}

func (s *copySearch) findTargets(ctx context.Context, targets []object.Hash) error {
	isRequested := map[object.Hash]bool{}
	for depth, level := 0, targets; len(level) > 0 && len(targets) > 0 && depth < maxSearchDepth; depth++ {
		deltas := s.downloadCopies(ctx, level)
		candidates := slices.Clone(level)
		for _, hash := range level {
			isRequested[hash] = true
		}
		for _, delta := range deltas {
			s.deltasByBase[delta.Base] = append(s.deltasByBase[delta.Base], delta)
			candidates = append(candidates, delta.Base)
		}
		err := s.applyDeltas(ctx, candidates)
		if err == nil {
			targets, err = objectwalk.ListAbsent(s.Cache, targets)
		}
		if err != nil {
			return err
		}
		level = slices.SortedFunc(maps.Keys(s.deltasByBase), object.Hash.Compare)
		level = slices.DeleteFunc(level, func(base object.Hash) bool { return isRequested[base] })
	}
	return s.addLostTargets()
}

// addLostTargets adds to the accepted losses each absent object that is a delta against one of them.
func (s *copySearch) addLostTargets() error {
	var entries []loss.Entry
	bases := slices.SortedFunc(maps.Keys(s.deltasByBase), object.Hash.Compare)
	for bases = slices.DeleteFunc(bases, func(base object.Hash) bool { return !s.Losses.IsLost(base) }); len(bases) > 0; bases = bases[1:] {
		for _, delta := range s.deltasByBase[bases[0]] {
			if s.NeedsDownload(delta.Target) {
				entries, bases = append(entries, loss.Entry{Object: delta.Target}), append(bases, delta.Target)
			}
		}
		delete(s.deltasByBase, bases[0])
	}
	return s.Losses.Add(entries...)
}

// downloadCopies stores a standalone record of each of hashes that has one, and returns the deltas that it finds on the way.
func (s *copySearch) downloadCopies(ctx context.Context, hashes []object.Hash) (deltas []pack.Delta) {
	var mutex sync.Mutex
	records := map[string]bool{}
	store := func(hash object.Hash, record []byte) error {
		if !pack.IsDelta(record) {
			return s.Cache.WriteRecord(hash, record)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if s.byteCount < maxSearchSize && !records[string(record)] {
			s.byteCount += len(record)
			records[string(record)] = true
		}
		return ErrRejectedCopy
	}
	s.responsive = slices.DeleteFunc(s.responsive, func(download CopyDownloader) bool {
		var err error
		if hashes, err = download(ctx, hashes, store); err != nil {
			s.requestErr = fmt.Errorf("cannot download data that this clone does not hold: %w", err)
		}
		return err != nil
	})
	for _, record := range slices.Sorted(maps.Keys(records)) {
		delta, _ := pack.DecodeDelta([]byte(record)) // The CopyDownloader has checked it.
		deltas = append(deltas, delta)
	}
	return deltas
}

// applyDeltas stores the targets of the deltas of those of bases that are cached, and then of the deltas of those targets.
func (s *copySearch) applyDeltas(ctx context.Context, bases []object.Hash) error {
	for ; len(bases) > 0; bases = bases[1:] {
		deltas := s.deltasByBase[bases[0]]
		if len(deltas) == 0 {
			continue
		}
		base, err := object.ReadBody(ctx, s.Cache, bases[0], object.KindBlob)
		if err != nil {
			continue
		}
		delete(s.deltasByBase, bases[0])
		for _, delta := range deltas {
			if isStored, err := s.storeTarget(base, delta); err != nil {
				return err
			} else if isStored {
				bases = append(bases, delta.Target)
			}
		}
	}
	return nil
}

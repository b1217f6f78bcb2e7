// Package graph answers ancestry queries from a memory-mapped index of commits.
//
// The index is derived data. It is never synced, every byte is checked before use, and whatever is
// corrupt or absent is read from the commit objects instead, so its state changes only the speed of
// a query. Commits are numbered with parents first; that number is a commit's position.
package graph

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// maxTailLength bounds the commits that every process parses when it first uses the index.
const maxTailLength = 128

// Graph is safe for concurrent use, and several processes may share its directory. It sees the
// commits that other processes have indexed at its first use, and at each Add and Refresh, and when ListNew needs them.
type Graph struct {
	reader  object.Reader
	losses  *loss.Set
	files   *files        // nil if the index is in memory only
	writer  chan struct{} // semaphore that serializes Add within the process
	current atomic.Pointer[snapshot]

	// gapDigest identifies the gaps that current may have.
	gapDigest atomic.Uint32
	// selectUnpublished is the argument of WithOwnChanges, or nil.
	selectUnpublished func(ctx context.Context, commits []object.Hash) ([]object.Hash, error)

	// mappings holds a *mapping for each segment file that is mapped.
	mappings sync.Map
}

// mapping is a mapped segment file.
type mapping struct{ unmap func() }

// releaseMapping unmaps m, unless that has been done.
func (g *Graph) releaseMapping(m *mapping) {
	if _, isMapped := g.mappings.LoadAndDelete(m); isMapped {
		m.unmap()
	}
}

// New returns a Graph whose index is in memory only.
func New(reader object.Reader) *Graph {
	return &Graph{reader: reader, writer: make(chan struct{}, 1)}
}

// Open returns a Graph whose index is in the files named "commit-graph*" in directory. It does no I/O.
// isLost reports whether a commit is certainly absent from the store that the index describes.
func Open(fsys vfs.FS, directory string, reader object.Reader, isLost func(object.Hash) bool) *Graph {
	g := New(reader)
	g.files = &files{vfs.ProtectOwner(fsys, directory), directory, isLost}
	return g
}

// Fork returns a Graph that starts with the index of g, reads from reader, and adds commits in memory
// only. It must not be used after g is closed.
func (g *Graph) Fork(reader object.Reader) *Graph {
	fork := New(reader).WithLosses(g.losses)
	fork.current.Store(g.getSnapshot())
	return fork
}

// ForkInMemory is Fork with the reader of g.
func (g *Graph) ForkInMemory() *Graph { return g.Fork(g.reader) }

// Close releases the mapped files. No other method may be running.
func (g *Graph) Close() error {
	g.current.Store(nil)
	for key := range g.mappings.Range {
		g.releaseMapping(key.(*mapping))
	}
	return nil
}

func (g *Graph) getSnapshot() *snapshot {
	current := g.current.Load()
	if g.files == nil {
		if current == nil {
			g.current.CompareAndSwap(nil, newSnapshot(nil, nil))
		}
		return g.current.Load()
	}
	digests, previous := g.losses.ListGapDigests(), g.gapDigest.Load()
	if digest := digests[len(digests)-1]; current == nil || previous != digest {
		if current == nil || !slices.Contains(digests, previous) {
			loaded, _ := g.files.readSnapshot(digests, g.openSegment)
			g.current.CompareAndSwap(current, loaded)
		}
		g.gapDigest.Store(digest)
	}
	return g.current.Load()
}

// Refresh loads the commits that other processes have indexed since the last use of the files. It waits for no lock.
func (g *Graph) Refresh() {
	previous := g.current.Load()
	if previous == nil || g.files == nil {
		return
	}
	g.losses.Invalidate()
	// A shorter index lacks commits that a failed write has left in memory only.
	if loaded, _ := g.files.readSnapshot(g.losses.ListGapDigests(), g.openSegment); loaded.getCommitCount() > previous.getCommitCount() {
		g.getSnapshot() // this updates gapDigest, and replaces previous if that has a closed gap
		g.current.CompareAndSwap(previous, loaded)
	}
}

// openSegment returns the segment from the current snapshot, or else maps its file.
func (g *Graph) openSegment(header segmentHeader, start uint32) *segment {
	if current := g.current.Load(); current != nil {
		for _, segment := range current.segments {
			if segment.segmentHeader == header && segment.start == start {
				if segment.isDamaged.Load() {
					return nil
				}
				return segment
			}
		}
	}
	data, unmap, err := vfs.MapFile(g.files.fsys, g.files.getPath(getSegmentName(header)))
	if err != nil {
		return nil
	}
	if int64(len(data)) != header.getFileSize() {
		unmap()
		return nil
	}
	// A query may still use a segment that a compaction has replaced, so only the garbage collector knows its last use.
	opened, mapped := newSegment(header, start, data), &mapping{unmap}
	g.mappings.Store(mapped, nil)
	runtime.AddCleanup(opened, g.releaseMapping, mapped)
	return opened
}

// runQuery repeats query on smaller snapshots until it has run without meeting damage.
func runQuery[T any](g *Graph, query func(*snapshot) (T, error)) (T, error) {
	for index := g.getSnapshot().dropDamaged(); ; {
		var result T
		var err error
		index.accessSegments(func() { result, err = query(index) })
		intact := index.dropDamaged()
		if intact == index {
			return result, err
		}
		index = intact
	}
}

// Contains reports whether the commit is indexed.
func (g *Graph) Contains(hash object.Hash) bool {
	found, _ := runQuery(g, func(index *snapshot) (bool, error) {
		_, found := index.findPosition(hash)
		return found, nil
	})
	return found
}

// ContainsPrefix reports whether the hash of an indexed commit starts with prefix, which must have 8
// to 32 bytes.
func (g *Graph) ContainsPrefix(prefix []byte) bool {
	if len(prefix) < prefixSize || len(prefix) > object.HashSize {
		return false
	}
	found, _ := runQuery(g, func(index *snapshot) (bool, error) {
		_, found := index.searchSegments(prefix)
		return found || slices.ContainsFunc(index.tail, func(commit node) bool { return bytes.HasPrefix(commit.hash[:], prefix) }), nil
	})
	return found
}

// Add indexes heads and all their ancestors, which must be durable and complete. A wrong generation
// number is failure.ErrCorrupt. A file system error is not reported: the commits are then indexed in
// memory only, and a later Add stores them.
func (g *Graph) Add(ctx context.Context, heads ...object.Hash) error {
	for {
		history, err := runQuery(g, func(index *snapshot) (*history, error) { return g.readHistory(ctx, index, heads, nil) })
		if err != nil || len(history.commits) == 0 {
			return err
		}
		history.sortByTime()
		if isStored, err := g.storeHistory(ctx, history); isStored || err != nil {
			return err
		}
	}
}

// storeHistory returns false if the index no longer holds the commits that history was built on.
func (g *Graph) storeHistory(ctx context.Context, history *history) (bool, error) {
	select {
	case g.writer <- struct{}{}:
		defer func() { <-g.writer }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	index, end, isPersistent := g.getSnapshot().dropDamaged(), logEnd{}, false
	if g.files != nil {
		if unlock, err := g.files.acquireLock(ctx); err == nil {
			defer unlock()
			if g.losses.Invalidate(); g.losses.GetGapDigest() != history.gapDigest {
				return false, nil
			}
			index, end = g.files.readSnapshot(g.losses.ListGapDigests(), g.openSegment)
			isPersistent = true
			g.current.Store(index)
			g.gapDigest.Store(history.gapDigest)
		}
	}

	var nodes []node
	var isComplete bool
	index.accessSegments(func() { nodes, isComplete = history.assignPositions(index) })
	if !isComplete || index.dropDamaged() != index {
		return false, nil
	}
	if len(nodes) == 0 {
		return true, nil
	}
	if len(index.tail)+len(nodes) <= maxTailLength && (!isPersistent || end != logEnd{}) {
		if isPersistent {
			_ = g.files.extendLog(end, nodes) // see Add
		}
		g.current.Store(newSnapshot(index.segments, slices.Concat(index.tail, nodes)))
		return true, nil
	}
	var compacted *snapshot
	var data []byte
	index.accessSegments(func() { compacted, data = index.compact(nodes) })
	if index.dropDamaged() != index {
		return false, nil
	}
	if isPersistent {
		_ = g.files.replaceLog(history.gapDigest, compacted.segments, data) // see Add
	}
	g.current.Store(compacted)
	return true, nil
}

package remote

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Store is the local object store. Its Read never downloads.
type Store interface {
	object.Reader
	Has(hash object.Hash) (bool, error)
	AppendRecord(buffer []byte, hash object.Hash) ([]byte, error)
	// WriteRecord keeps a delta record only for ReadDelta, which returns nil if there is none. The delta is unverified.
	WriteRecord(hash object.Hash, record []byte) error
	ReadDelta(hash object.Hash) []byte
	Flush() error
}

// Local is the local repository. Unless it is lazy, a commit that Graph contains has its whole
// closure in Store. If it is lazy, such a commit has only its ancestor commits there.
type Local struct {
	Store Store
	Graph *graph.Graph
	// Reader reads from Store and, in a lazy clone, downloads what is absent.
	Reader object.Reader
	IsLazy bool
	// SaveState stores a server's ServerState, so that a long transfer can be resumed.
	SaveState func(server *Server) error
}

// DeferredHistory is implemented by the Local.Reader of a clone that may have deferred the history of some commits.
type DeferredHistory interface {
	// LacksHistoryUntil reports whether the ancestors of commits lead into deferred history, other than through known.
	// Graph.ListNew would then return commits that known have, up to the whole history.
	LacksHistoryUntil(ctx context.Context, commits, known []object.Hash) (bool, error)
	// EnsureHistoryUntil fetches the deferred history if LacksHistoryUntil returns true.
	EnsureHistoryUntil(ctx context.Context, commits, known []object.Hash) error
}

// HasHistory reports whether ancestry queries on commit can be answered without a walk of slices.
func (l Local) HasHistory(commit object.Hash) bool {
	return l.Graph.Contains(commit) || (l.IsLazy && l.Has(commit))
}

// Has treats an unreadable index as absence: the read that follows reports the error.
func (l Local) Has(hash object.Hash) bool {
	found, err := l.Store.Has(hash)
	return found && err == nil
}

// CommitCache caches the commits of recent pushes for one session. It is safe for concurrent use.
type CommitCache struct {
	Objects object.Memory
	// Scanned has each lengthlog.Slice whose commits are in Objects.
	Scanned sync.Map
}

// WalkCommit visits the objects of a commit's tree that its parents' trees may lack.
func WalkCommit(
	ctx context.Context, reader object.Reader, hash object.Hash, visit func(object.Hash, object.Kind) error,
) error {
	_, err := WalkCommitSegment(ctx, reader, hash, tree.Segment{}, value.IgnoreReplaced(visit))
	return err
}

// WalkCommitSegment is one segment of WalkCommit, with the results of tree.WalkAddedSegment.
func WalkCommitSegment(ctx context.Context, reader object.Reader, hash object.Hash, segment tree.Segment,
	visit value.Visitor,
) (lastKey []byte, err error) {
	root, bases, err := readTrees(ctx, reader, hash)
	if err != nil {
		return nil, err
	}
	return tree.WalkAddedSegment(ctx, reader, root, bases, segment, visit)
}

// WalkChangedValues is tree.WalkChangedValues for a commit's tree and those of its parents.
func WalkChangedValues(ctx context.Context, reader object.Reader, hash object.Hash,
	visit value.Visitor, visitAll func(object.Hash, object.Kind) error,
) error {
	root, bases, err := readTrees(ctx, reader, hash)
	if err != nil {
		return err
	}
	return tree.WalkChangedValues(ctx, reader, root, bases, visit, visitAll)
}

// readTrees returns the tree of the commit hash, and those of its parents.
func readTrees(ctx context.Context, reader object.Reader, hash object.Hash) (root object.Hash, bases []object.Hash, err error) {
	commit, err := object.ReadCommit(ctx, reader, hash)
	if err != nil {
		return root, nil, err
	}
	if err := reader.Prefetch(ctx, commit.Parents); err != nil {
		return root, nil, err
	}
	bases = make([]object.Hash, len(commit.Parents))
	for index, parentHash := range commit.Parents {
		parent, err := object.ReadCommit(ctx, reader, parentHash)
		if err != nil {
			return root, nil, err
		}
		bases[index] = parent.Tree
	}
	return commit.Tree, bases, nil
}

package remote

import (
	"sync"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
)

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

// Package repo is the core of an open local repository: its current branch and staged tree, its commits, its refs and
// snapshots of its keys. Packages rev, worktree and mergecommand build on it, and package bkv publishes them.
package repo

import (
	"path/filepath"
	"time"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tracking"
)

// Hash is the address of an object.
type Hash = object.Hash

// DefaultBranch is the current branch of a new repository.
const DefaultBranch = "main"

// Repository is safe for concurrent use. Its fields do not change after bkv.Open.
type Repository struct {
	Directory string
	Store     *store.Store
	Graph     *graph.Graph
	Objects   *lazy.Store
	Lock      tracking.Lock
	// GetAuthor and GetTime return the author and the time of a new commit.
	GetAuthor func() string
	GetTime   func() time.Time
	Warn      func(message string)
}

// GetStoreDirectory returns the directory that holds the files of the repository in directory.
func GetStoreDirectory(directory string) string {
	return filepath.Join(directory, filetree.RepositoryDirectory)
}

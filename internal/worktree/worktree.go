// Package worktree changes the staged state of a repository, in batches of edits or by importing files, and exports
// snapshots to files. It records the version of each imported or exported file with package baseline.
package worktree

import (
	"sync"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rev"
)

// Hash is the address of an object.
type Hash = object.Hash

// Worktree is safe for concurrent use.
type Worktree struct {
	*rev.Resolver
	unchangedGroups unchangedGroups
	recentFiles     filetree.RecentFiles
	// olderVersions holds each fileVersion that skipOlderVersions has found in the history, so that no later scan searches again.
	olderVersions sync.Map
	// absentVersions holds each fileVersion that recordStaleExports has not found.
	absentVersions sync.Map
	// prefetchedRoots holds, for each prefix, the staged tree of the last PrefetchKeys.
	prefetchedRoots sync.Map
}

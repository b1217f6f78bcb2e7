package lazy

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// ancestorSet answers ancestry queries on some heads from local data. It reads each unindexed commit once for all queries,
// whereas Graph.IsAncestor would read a long deferred history again for each of its commits.
type ancestorSet struct {
	store *Store
	// isReached has the heads and the ancestors found so far, and indexed those of them that the graph contains.
	isReached map[object.Hash]bool
	indexed   []object.Hash
	// unread are the reached commits that have not been read, and unexpanded those whose parents have not been added.
	unread     []object.Hash
	unexpanded []*object.Commit
}

func newAncestorSet(store *Store, heads []object.Hash) *ancestorSet {
	set := &ancestorSet{store: store, isReached: map[object.Hash]bool{}}
	set.addCommits(heads)
	return set
}

func (a *ancestorSet) addCommits(commits []object.Hash) {
	for _, commit := range commits {
		if !a.isReached[commit] {
			a.isReached[commit], a.unread = true, append(a.unread, commit)
		}
	}
}

// containsCommit reports whether the local commits show that commit is a head or an ancestor of one.
func (a *ancestorSet) containsCommit(ctx context.Context, commit object.Hash) bool {
	if a.isReached[commit] {
		return true
	}
	var generation int64 // 0 if commit is absent
	if decoded, err := object.ReadCommit(ctx, a.store.Local, commit); err == nil {
		generation = decoded.Generation
	}
	for a.expandAbove(generation); len(a.unread) > 0 && !a.isReached[commit]; a.expandAbove(generation) {
		a.readReached(ctx)
	}
	return a.isReached[commit] || slices.ContainsFunc(a.indexed, func(head object.Hash) bool {
		isAncestor, err := a.store.Graph.IsAncestor(WithoutDownloads(ctx), commit, head)
		return err == nil && isAncestor
	})
}

// expandAbove adds the parents of the unexpanded commits above generation.
func (a *ancestorSet) expandAbove(generation int64) {
	a.unexpanded = slices.DeleteFunc(a.unexpanded, func(commit *object.Commit) bool {
		if commit.Generation > generation {
			a.addCommits(commit.Parents)
		}
		return commit.Generation > generation
	})
}

func (a *ancestorSet) readReached(ctx context.Context) {
	for _, hash := range a.unread {
		if a.store.Graph.Contains(hash) {
			a.indexed = append(a.indexed, hash)
		} else if commit, err := object.ReadCommit(ctx, a.store.Local, hash); err == nil { // deferred history proves nothing
			a.unexpanded = append(a.unexpanded, commit)
		}
	}
	a.unread = nil
}

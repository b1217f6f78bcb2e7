package worktree

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// treesPerSearch is the number of commits whose trees are searched together.
const treesPerSearch = 1 << 12

// valueFilter selects values of keys.
type valueFilter func(key string, ref value.Ref) bool

// findInHistory returns those of keys that have had a value for which isMatch is true, in the current commit or an ancestor. A lazy
// clone asks its local trees, then the key index of a server, and only then downloads the trees. An error means that none has answered.
func (d *directoryImporter) findInHistory(ctx context.Context, keys []string, isMatch valueFilter) (found map[string]bool, err error) {
	objects := d.worktree.Objects
	if !objects.IsLazy() {
		return d.searchAllTrees(ctx, keys, isMatch)
	}
	if found, err = d.searchAllTrees(lazy.WithoutDownloads(ctx), keys, isMatch); err == nil || lazy.IsWithoutDownloads(ctx) {
		return found, err
	}
	// Only a walk has rules for a lost commit.
	if losses, _ := d.worktree.Graph.GetLosses().ListEntries(); !slices.ContainsFunc(losses, loss.Entry.IsGap) &&
		objects.QueryKeys(ctx, func(ctx context.Context, index *keyindex.Index) (err error) {
			found, err = d.searchWriters(ctx, index, keys, isMatch)
			return err
		}) {
		return found, nil
	}
	return d.searchAllTrees(ctx, keys, isMatch)
}

func (d *directoryImporter) searchAllTrees(ctx context.Context, keys []string, isMatch valueFilter) (map[string]bool, error) {
	found := map[string]bool{}
	var roots []Hash
	var searchErr error
	searchRoots := func() bool {
		var next map[string]bool
		next, searchErr = tree.FindKeysInTrees(ctx, d.worktree.Objects, roots, keys, isMatch)
		maps.Copy(found, next)
		roots = roots[:0]
		return searchErr == nil
	}
	err := d.worktree.WalkHistory(ctx, []string{d.batch.after.Commit.String()}, func(commit repo.Commit) bool {
		roots = append(roots, commit.Tree)
		return len(roots) < treesPerSearch || searchRoots()
	})
	if err != nil {
		return nil, err
	} else if searchErr != nil || !searchRoots() {
		return nil, searchErr
	}
	return found, nil
}

// searchWriters searches only the trees of the commits that may have written one of keys. Each value of a key first appears in such a commit.
func (d *directoryImporter) searchWriters(ctx context.Context, index *keyindex.Index, keys []string, isMatch valueFilter) (map[string]bool, error) {
	terms, err := d.listTerms(ctx, keys)
	if err != nil {
		return nil, err
	}
	writers, _, err := index.Find(ctx, []Hash{d.batch.after.Commit}, terms...)
	if err != nil {
		return nil, err
	}
	absent := slices.DeleteFunc(slices.Clone(writers), func(writer keyindex.Candidate) bool { return !d.worktree.Objects.NeedsDownload(writer.Hash) })
	if err := index.Prefetch(ctx, absent); err != nil {
		return nil, err
	}
	if err := d.worktree.Objects.Prefetch(ctx, sliceutil.Map(absent, func(writer keyindex.Candidate) Hash { return writer.Hash })); err != nil {
		return nil, err
	}
	roots := make([]Hash, len(writers))
	for position, writer := range writers {
		if roots[position], err = d.worktree.ReadTree(ctx, writer.Hash); err != nil {
			return nil, err
		}
	}
	return tree.FindKeysInTrees(ctx, d.worktree.Objects, roots, keys, isMatch)
}

// listTerms returns terms of which each writer of one of keys has one. The outermost directory of a key that the current commit lacks
// has probably never existed, so its term answers for all of its files with one lookup.
func (d *directoryImporter) listTerms(ctx context.Context, keys []string) ([]keyindex.Term, error) {
	terms, hasKeys := map[keyindex.Term]bool{}, map[string]bool{}
	for _, key := range keys {
		term := keyindex.Key + keyindex.Term(key)
		for end := range len(key) {
			if key[end] != '/' {
				continue
			}
			directory := key[:end+1]
			if _, isKnown := hasKeys[directory]; !isKnown {
				var err error
				if hasKeys[directory], err = tree.HasPrefix(ctx, d.worktree.Objects, d.batch.after.Tree, directory); err != nil {
					return nil, err
				}
			}
			if !hasKeys[directory] {
				term = keyindex.Prefix + keyindex.Term(directory)
				break
			}
		}
		terms[term] = true
	}
	return slices.Sorted(maps.Keys(terms)), nil
}

package worktree

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// maxRecentCommitCount is the number of the branch's newest commits that skipRepeatedEdits searches.
const maxRecentCommitCount = 1000

// skipRepeatedEdits turns into a conflict each of outcomes whose file has a value that its key has had, and lost again, since the file's
// version was imported. Another clone has imported or exported that edit, or this one before a rollback, so staging it would undo a later change.
// A lazy clone searches only what it has downloaded, because an import of an edited file must work offline.
func (m *fileMerger) skipRepeatedEdits(ctx context.Context, outcomes []fileOutcome) error {
	edited := map[string]*fileOutcome{}
	for index, outcome := range outcomes {
		if outcome.skipCause == "" && !m.isForced && !outcome.isNew && !outcome.isCommitted && !outcome.file.Value.IsZero() && outcome.staged != outcome.current {
			edited[string(outcome.file.Key)] = &outcomes[index]
		}
	}
	keys := slices.Sorted(maps.Keys(edited))
	origins, err := m.record.GetOrigins(ctx, m.worktree.Store, keys)
	if err != nil {
		return explainCorruptBaseline(err)
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return origins[key].Commit.IsZero() || origins[key].Commit == m.head.Commit })
	if len(keys) == 0 {
		return nil
	}
	ctx = lazy.WithoutDownloads(ctx)
	findRepeatedKeys := func(ancestor Hash, keys []string) (map[string]bool, error) {
		roots, err := m.listTreesAfter(ctx, ancestor)
		if err != nil {
			return nil, err
		}
		return tree.FindKeysInTrees(ctx, m.worktree.Objects, roots, keys, func(key string, ref value.Ref) bool { return ref == edited[key].file.Value })
	}
	if isCandidate, err := findRepeatedKeys(Hash{}, keys); err == nil { // one search excludes every file with new content
		keys = slices.DeleteFunc(keys, func(key string) bool { return !isCandidate[key] })
	}
	keysByCommit := map[Hash][]string{}
	for _, key := range keys {
		keysByCommit[origins[key].Commit] = append(keysByCommit[origins[key].Commit], key)
	}
	for commit, keys := range keysByCommit {
		isRepeated, err := findRepeatedKeys(commit, keys)
		if err != nil && !errors.Is(err, failure.ErrCorrupt) { // an absent or corrupt part of the history must not keep a new edit out of a commit
			return err
		}
		for key := range isRepeated {
			*edited[key] = fileOutcome{file: edited[key].file, isFound: true, skipCause: SkipConflict, skipReason: "its edit was committed without " +
				"an import into this clone, and a later change has replaced it, as `bkv log --key KEY` shows; " + existingFileAdvice}
		}
	}
	return nil
}

// listTreesAfter returns the downloaded trees of the recent commits that descend from ancestor. If it is zero or precedes them all, each counts as a descendant.
func (m *fileMerger) listTreesAfter(ctx context.Context, ancestor Hash) (roots []Hash, _ error) {
	commits, err := m.listRecentCommits()
	if err != nil {
		return nil, err
	}
	precedesAll := ancestor.IsZero()
	if !precedesAll && len(commits) == maxRecentCommitCount && !slices.ContainsFunc(commits, func(commit repo.Commit) bool { return commit.Hash == ancestor }) {
		if precedesAll, err = m.worktree.Graph.IsAncestor(ctx, ancestor, m.head.Commit); err != nil {
			return nil, err
		}
	}
	isDescendant := map[Hash]bool{ancestor: true}
	for _, commit := range slices.Backward(commits) {
		if precedesAll || slices.ContainsFunc(commit.Parents, func(parent Hash) bool { return isDescendant[parent] }) {
			if isDescendant[commit.Hash] = true; !m.worktree.Objects.NeedsDownload(commit.Tree) {
				roots = append(roots, commit.Tree)
			}
		}
	}
	return roots, nil
}

// listRecentCommits returns head and its newest ancestors, children first, without a download.
func (w *Worktree) listRecentCommits(ctx context.Context, head Hash) (commits []repo.Commit, _ error) {
	if head.IsZero() {
		return nil, nil
	}
	err := w.WalkHistory(lazy.WithoutDownloads(ctx), []string{head.String()}, func(commit repo.Commit) bool {
		commits = append(commits, commit)
		return len(commits) < maxRecentCommitCount
	})
	if errors.Is(err, object.ErrMissing) { // the earlier history is deferred
		err = nil
	}
	return commits, err
}

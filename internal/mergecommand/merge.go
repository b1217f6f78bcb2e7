// Package mergecommand applies the merges of package merge to the current branch: Merge with its exclusions and advice,
// CherryPick and Revert. A conflict is a status here, not an error, and changes nothing.
package mergecommand

import (
	"bytes"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Hash is the address of an object.
type Hash = object.Hash

// MaxPlannedChanges is the length limit of Result.Changes.
const MaxPlannedChanges = 200_000

// Merger is safe for concurrent use.
type Merger struct {
	*rev.Resolver
	Remotes Remotes
}

// Options configures one command.
type Options struct {
	merge.Options
	// FastForwardOnly makes a merge return ErrInvalid instead of creating a commit.
	FastForwardOnly bool
}

// Result describes one command. bkv.MergeResult documents the fields.
type Result struct {
	merge.Result
	Previous             Hash
	ConflictingBranches  []string
	MergeableBranchCount int
	Changes              []tree.Change
	ChangeCount          int64
	Reason               string
}

// Merge merges heads into branch. It returns ErrInvalid if branch is no longer the current branch.
func (m *Merger) Merge(ctx context.Context, branch string, heads []repo.Ref, options Options) (Result, error) {
	result, err := m.updateHead(ctx, options.DryRun, func(head repo.Head) (Result, error) {
		if err := head.CheckBranch(branch); err != nil {
			return Result{}, err
		}
		computed, err := m.Compute(ctx, head.Commit, heads, options)
		movesBranch := computed.Status == merge.StatusMerged || computed.Status == merge.StatusFastForward
		if err == nil && movesBranch && !options.DryRun {
			err = m.Objects.DownloadUnsaved(ctx, repo.CollectCommits(heads)...)
		}
		return Result{Result: computed}, err
	})
	if result.Status == merge.StatusConflict {
		m.adviseExclusions(ctx, &result, branch, heads, options)
	}
	return result, err
}

// Compute merges heads into ours, which may be zero, without a lock and without moving a ref. The new objects are not
// durable before the next store.Flush or store.UpdateRefs, and the caller then passes the commit to IndexCommits.
func (m *Merger) Compute(ctx context.Context, ours Hash, heads []repo.Ref, options Options) (merge.Result, error) {
	commits := slices.DeleteFunc(append(repo.CollectCommits(heads), ours), Hash.IsZero)
	if len(commits) > 1 {
		if err := m.Objects.EnsureMergeHistory(ctx, commits...); err != nil {
			return merge.Result{}, err
		}
	}
	others := sliceutil.Map(heads, func(head repo.Ref) merge.Head { return merge.Head(head) })
	options.Files = m.Store
	result, err := merge.Merge(ctx, m.Objects, m.Graph, ours, others, options.Options)
	if err == nil && options.FastForwardOnly && (result.Status == merge.StatusMerged || result.Status == merge.StatusConflict) {
		return merge.Result{}, failure.Errorf(failure.ErrInvalid, "cannot fast-forward, because the histories have diverged; merge without --ff-only")
	}
	if err == nil && result.Status == merge.StatusMerged && !options.DryRun {
		err = staging.WriteDeltas(ctx, m.Store, pipeline.IterateSlice(result.MergedValues))
	}
	return result, err
}

// updateHead moves the current branch to the commit that compute returns for it, under the write lock.
// In a lazy clone, compute must download the unsaved objects that the commit depends on.
func (m *Merger) updateHead(ctx context.Context, isDryRun bool, compute func(repo.Head) (Result, error)) (_ Result, err error) {
	var head repo.Head
	unlock := func() {}
	if isDryRun {
		head, err = m.ReadHead(ctx)
	} else {
		head, unlock, err = m.LockHead(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	defer unlock()

	result, err := compute(head)
	result.Previous = head.Commit
	switch {
	case err != nil:
	case result.Status == merge.StatusConflict:
		result.Commit = head.Commit
	case isDryRun:
		err = result.listChanges(ctx, head)
	case result.Status != merge.StatusUpToDate:
		if err = m.SetHead(ctx, head, head.Branch, result.Commit); err == nil {
			m.Objects.IndexCommits(ctx, result.Commit)
		}
	}
	if err != nil {
		return Result{}, err
	}
	return result, nil
}

// listChanges sets Changes to the difference from head to Tree. It fails if that overwrites a staged change.
func (r *Result) listChanges(ctx context.Context, head repo.Head) error {
	r.Changes = []tree.Change{}
	checked := func(yield func(tree.Change, error) bool) {
		for change, err := range tree.Diff(ctx, r.Objects, head.Tree, r.Tree, nil) {
			if err == nil && head.HasStagedChanges() {
				var staged value.Ref
				if staged, _, err = tree.Get(ctx, r.Objects, head.StagedTree, change.Key); err == nil && staged != change.Old {
					err = repo.NewStagedKeyError(change.Key)
				}
			}
			if !yield(change, err) || err != nil {
				return
			}
		}
	}
	for change, err := range segment.ResolveChanges(ctx, checked, segment.NewReader(r.Objects, head.Tree), segment.NewReader(r.Objects, r.Tree)) {
		if err != nil {
			return err
		}
		if r.ChangeCount++; r.ChangeCount <= MaxPlannedChanges {
			change.Key = bytes.Clone(change.Key) // the tree node can then be freed
			r.Changes = append(r.Changes, change)
		}
	}
	return nil
}
